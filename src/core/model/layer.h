#pragma once

#include "base/types.h"
#include "model/region.h"

namespace cuelock {

/// A playing asset, as closed-form functions of the frame. It is empty if `frame_count` is 0.
struct Layer {
  AssetId asset;
  std::int64_t frame_count = 0;
  bool loop = false;
  /// By a `pause` action.
  bool paused = false;
  /// The position and the fade are stopped by the transport's pause.
  bool suspended = false;
  bool fade_suspended = false;
  ShowFrame anchor_frame;
  std::int64_t anchor_position = 0;
  ShowFrame fade_start_frame;
  std::int32_t fade_duration_frames = 0;
  std::int32_t start_opacity = 0;
  std::int32_t end_opacity = 0;
  /// kFullOpacity minus the level. It outlives the asset.
  std::int32_t attenuation = 0;
  /// Whether an anchor or a step with a trigger, and no other action since, has set the position
  /// and the fade.
  bool is_position_chased = false;
  bool is_fade_chased = false;
  Region region;
  /// For the operator: `hash_list_cue` of the step that played the clip, or 0.
  std::uint64_t cue_hash = 0;

  [[nodiscard]] bool empty() const { return frame_count == 0; }
  bool operator==(const Layer&) const = default;
};

}  // namespace cuelock
