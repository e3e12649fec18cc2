#pragma once

#include <optional>

#include "model/devices.h"
#include "timeline/cue_schedule.h"
#include "timeline/layer.h"

namespace cuelock {

/// Renders the visible layers of `state` at `frame` and returns the content hash, or nothing if a
/// media frame is not in memory. It does not allocate.
[[nodiscard]] std::optional<std::uint64_t> compose_frame(const PlaybackState& state,
                                                         ShowFrame frame, MediaSource& media,
                                                         Renderer& renderer);

/// Starts loading the media that the layers of `state` reach soon after `frame`.
void prefetch_layers(const PlaybackState& state, ShowFrame frame, MediaSource& media);

/// The frames after `needs` that `prefetch_layers` would request too late, the nearest first.
[[nodiscard]] std::vector<MediaPosition> list_following_frames(std::span<const MediaNeed> needs,
                                                               std::size_t max_count);

}  // namespace cuelock
