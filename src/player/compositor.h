#pragma once

#include <optional>

#include "model/devices.h"
#include "timeline/layer.h"

namespace cuelock {

/// Renders the visible layers of `state` at `frame` and returns the content hash, or nothing if a
/// media frame is not in memory. It does not allocate.
[[nodiscard]] std::optional<std::uint64_t> compose_frame(const PlaybackState& state,
                                                         ShowFrame frame, MediaSource& media,
                                                         Renderer& renderer);

/// Starts loading the media that the layers of `state` reach soon after `frame`.
void prefetch_layers(const PlaybackState& state, ShowFrame frame, MediaSource& media);

}  // namespace cuelock
