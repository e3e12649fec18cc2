#include "timeline/layer.h"

namespace cuelock {
namespace {

void move_anchor(Layer& layer, ShowFrame frame) {
  layer.anchor_position = get_position(layer, frame).frame;
  layer.anchor_frame = frame;
}

}  // namespace

void apply_action(Layer& layer, const LayerAction& action, ShowFrame frame,
                  const MediaSwitch& media) {
  if (layer.empty() && action.type != ActionType::kPlay) return;
  switch (action.type) {
    case ActionType::kPlay:
      if (const auto frame_count = media.get_frame_count(AssetId(action.asset)); frame_count > 0) {
        layer = {.asset = AssetId(action.asset),
                 .frame_count = frame_count,
                 .loop = action.loop,
                 .anchor_frame = frame,
                 .anchor_position = action.position_frames,
                 .end_opacity = kFullOpacity};
      }
      break;
    case ActionType::kStop:
      layer = {};
      break;
    case ActionType::kPause:
    case ActionType::kResume:
      move_anchor(layer, frame);
      layer.paused = action.type == ActionType::kPause;
      break;
    case ActionType::kSeek:
      layer.anchor_frame = frame;
      layer.anchor_position = action.position_frames;
      break;
    case ActionType::kFade:
      layer.start_opacity = get_opacity(layer, frame);
      layer.end_opacity = action.opacity;
      layer.fade_start_frame = frame;
      layer.fade_duration_frames = action.duration_frames;
      break;
  }
}

void switch_media(Layer& layer, ShowFrame frame, const MediaSwitch& media) {
  if (layer.empty()) return;
  move_anchor(layer, frame);
  layer.frame_count = media.get_frame_count(layer.asset);
  if (layer.empty()) layer = {};
}

MediaPosition get_position(const Layer& layer, ShowFrame frame, MediaVersion version) {
  const auto position = layer.anchor_position + (layer.paused ? 0 : frame - layer.anchor_frame);
  return {layer.asset,
          layer.loop ? position % layer.frame_count : std::min(position, layer.frame_count - 1),
          version};
}

std::int32_t get_opacity(const Layer& layer, ShowFrame frame) {
  const auto elapsed_frames = frame - layer.fade_start_frame;
  if (elapsed_frames >= layer.fade_duration_frames) return layer.end_opacity;
  const auto change =
      (layer.end_opacity - layer.start_opacity) * elapsed_frames / layer.fade_duration_frames;
  return layer.start_opacity + static_cast<std::int32_t>(change);
}

}  // namespace cuelock
