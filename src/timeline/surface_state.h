#pragma once

#include <array>
#include <optional>

#include "model/devices.h"
#include "model/request.h"

namespace cuelock {

/// An Action on one surface, in the narrowest types that validate_request permits.
struct LayerAction {
  ActionType type = ActionType::kPlay;
  std::uint8_t layer = 0;
  bool loop = false;
  std::uint32_t asset = 0;
  std::int32_t position_frames = 0;
  std::int32_t opacity = 0;
  std::int32_t duration_frames = 0;
};

/// A playing asset, stored as closed-form functions of the frame, so that evaluating any frame at
/// or after the layer's last action takes constant time. docs/playback.md defines the arithmetic.
class Layer {
 public:
  Layer(const LayerAction& play, std::int64_t frame_count, ShowFrame frame);

  /// Applies a pause, resume, seek or fade.
  void apply_action(const LayerAction& action, ShowFrame frame);
  [[nodiscard]] MediaPosition get_position(ShowFrame frame) const;
  [[nodiscard]] std::int64_t get_opacity(ShowFrame frame) const;

 private:
  struct Fade {
    ShowFrame start_frame;
    std::int64_t duration_frames = 0;
    std::int64_t start_opacity = kFullOpacity;
    std::int64_t end_opacity = kFullOpacity;
  };

  AssetId asset_;
  std::int64_t frame_count_;
  bool loop_;
  bool paused_ = false;
  ShowFrame anchor_frame_;
  std::int64_t anchor_position_;
  Fade fade_;
};

struct SurfaceState {
  std::array<std::optional<Layer>, kLayerCount> layers;

  /// Cannot fail for an action that passed validate_request.
  void apply_action(const LayerAction& action, ShowFrame frame, const Rig& rig);
};

}  // namespace cuelock
