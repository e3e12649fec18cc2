#pragma once

// The arithmetic of docs/reference/playback.md. `frame` is at or after the layer's last action.

#include "model/devices.h"
#include "model/playback_state.h"

namespace cuelock {

/// A `play` of an asset that `media` lacks does nothing.
[[nodiscard]] inline bool is_missing_play(const Action& action, const MediaSwitch& media) {
  return action.type == ActionType::kPlay && media.get_frame_count(action.asset) == 0;
}

/// Cannot fail, and ignores `action.surfaces`. Playing an asset that `media` lacks does nothing.
void apply_action(Layer& layer, const Action& action, ShowFrame frame, const MediaSwitch& media,
                  bool is_chased = false);
/// Call it before a clip is replaced or stopped. The more opaque of the clips in `layer` and
/// `outgoing` becomes `outgoing`, and fades out within `duration_frames`.
void fade_out_clip(const Layer& layer, Layer& outgoing, ShowFrame frame,
                   std::int64_t duration_frames);
/// Continues from the current position in the new version of the asset, or empties the layer.
void switch_media(Layer& layer, ShowFrame frame, const MediaSwitch& media);
/// Replaces everything but the level. The frames of `content` count from `origin`.
void replace_content(Layer& layer, const Layer& content, ShowFrame origin = {});
/// Like `replace_content`, with the manual changes that `restored` keeps.
void restore_content(Layer& layer, const RestoredLayer& restored, ShowFrame origin, bool is_chased);
void suspend_layer(Layer& layer, ShowFrame frame);
void resume_layer(Layer& layer, ShowFrame frame);

/// Requires a layer that is not empty.
[[nodiscard]] MediaPosition get_position(const Layer& layer, ShowFrame frame,
                                         MediaVersion version = {});
/// The frames that a clip without a loop has yet to play, including that of `frame`.
[[nodiscard]] std::int64_t get_remaining_frames(const Layer& layer, ShowFrame frame);
/// Excludes the level.
[[nodiscard]] std::int32_t get_fade_opacity(const Layer& layer, ShowFrame frame);
/// Includes the level; 0 for an empty layer.
[[nodiscard]] std::int32_t get_opacity(const Layer& layer, ShowFrame frame);
/// Whether a player loads the clip at `index` of PlaybackState::get_clip. A layer can become
/// visible on any frame, but an outgoing clip never does again.
[[nodiscard]] inline bool needs_media(const PlaybackState& state, std::size_t index,
                                      ShowFrame frame) {
  const Layer& clip = state.get_clip(index);
  return !clip.empty() && (index < kLayerCount || get_fade_opacity(clip, frame) > 0);
}
/// The first frame after the last of a clip that does not loop; unset while it is paused.
[[nodiscard]] std::optional<ShowFrame> get_end_frame(const Layer& layer);

}  // namespace cuelock
