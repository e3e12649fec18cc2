#include "timeline/surface_state.h"

namespace cuelock {

Layer::Layer(const LayerAction& play, std::int64_t frame_count, ShowFrame frame)
    : asset_(play.asset),
      frame_count_(frame_count),
      loop_(play.loop),
      anchor_frame_(frame),
      anchor_position_(play.position_frames) {}

void Layer::apply_action(const LayerAction& action, ShowFrame frame) {
  if (action.type == ActionType::kFade) {
    fade_ = {frame, action.duration_frames, get_opacity(frame), action.opacity};
    return;
  }
  if (action.type == ActionType::kSeek) {
    anchor_position_ = action.position_frames;
  } else {
    anchor_position_ = get_position(frame).frame;
    paused_ = action.type == ActionType::kPause;
  }
  anchor_frame_ = frame;
}

MediaPosition Layer::get_position(ShowFrame frame) const {
  const auto position = anchor_position_ + (paused_ ? 0 : frame - anchor_frame_);
  return {asset_, loop_ ? position % frame_count_ : std::min(position, frame_count_ - 1)};
}

std::int64_t Layer::get_opacity(ShowFrame frame) const {
  const auto elapsed_frames = frame - fade_.start_frame;
  if (elapsed_frames >= fade_.duration_frames) return fade_.end_opacity;
  return fade_.start_opacity +
         ((fade_.end_opacity - fade_.start_opacity) * elapsed_frames / fade_.duration_frames);
}

void SurfaceState::apply_action(const LayerAction& action, ShowFrame frame, const Rig& rig) {
  auto& layer = layers.at(action.layer);
  if (action.type == ActionType::kPlay) {
    layer.emplace(action, rig.assets.at(action.asset).frame_count, frame);
  } else if (action.type == ActionType::kStop) {
    layer.reset();
  } else if (layer) {
    layer->apply_action(action, frame);
  }
}

}  // namespace cuelock
