#include "timeline/layer.h"

namespace cuelock {
namespace {

std::int64_t get_unbounded_position(const Layer& layer, ShowFrame frame) {
  const auto elapsed_frames = layer.paused || layer.suspended ? 0 : frame - layer.anchor_frame;
  return layer.anchor_position + std::max<std::int64_t>(elapsed_frames, 0);
}

void move_anchor(Layer& layer, ShowFrame frame) {
  layer.anchor_position = get_position(layer, frame).frame;
  layer.anchor_frame = frame;
}

void start_fade(Layer& layer, ShowFrame frame, std::int64_t opacity, std::int64_t duration_frames) {
  layer.start_opacity = get_fade_opacity(layer, frame);
  layer.end_opacity = static_cast<std::int32_t>(opacity);
  layer.fade_start_frame = frame;
  layer.fade_duration_frames = static_cast<std::int32_t>(duration_frames);
  layer.fade_suspended = false;
}

std::int64_t get_remaining_fade_frames(const Layer& layer, ShowFrame frame) {
  const auto elapsed_frames = layer.fade_suspended ? 0 : frame - layer.fade_start_frame;
  return std::clamp<std::int64_t>(layer.fade_duration_frames - elapsed_frames, 0,
                                  layer.fade_duration_frames);
}

}  // namespace

void apply_action(Layer& layer, const Action& action, ShowFrame frame, const MediaSwitch& media,
                  bool is_chased) {
  if (layer.empty() && action.type != ActionType::kPlay && action.type != ActionType::kLevel)
    return;
  switch (action.type) {
    case ActionType::kPlay:
      if (const auto frame_count = media.get_frame_count(action.asset); frame_count > 0) {
        replace_content(layer,
                        {.asset = action.asset,
                         .frame_count = frame_count,
                         .loop = action.loop,
                         .anchor_frame = frame,
                         .anchor_position = action.position_frames,
                         .fade_start_frame = action.duration_frames > 0 ? frame : ShowFrame(),
                         .fade_duration_frames = static_cast<std::int32_t>(action.duration_frames),
                         .end_opacity = kFullOpacity,
                         .is_position_chased = is_chased,
                         .is_fade_chased = is_chased,
                         .region = action.region});
      }
      break;
    case ActionType::kStop:
      replace_content(layer, {});
      break;
    case ActionType::kPause:
    case ActionType::kResume:
      move_anchor(layer, frame);
      layer.paused = action.type == ActionType::kPause;
      layer.is_position_chased = is_chased;
      break;
    case ActionType::kSeek:
      layer.anchor_frame = frame;
      layer.anchor_position = action.position_frames;
      layer.is_position_chased = is_chased;
      break;
    case ActionType::kFade:
      start_fade(layer, frame, action.opacity, action.duration_frames);
      layer.is_fade_chased = is_chased;
      break;
    case ActionType::kLevel:
      layer.attenuation = static_cast<std::int32_t>(kFullOpacity - action.opacity);
      break;
  }
}

void fade_out_clip(const Layer& layer, Layer& outgoing, ShowFrame frame,
                   std::int64_t duration_frames) {
  if (get_fade_opacity(layer, frame) >= get_fade_opacity(outgoing, frame)) {
    outgoing = layer;
  } else {
    duration_frames = std::min(duration_frames, get_remaining_fade_frames(outgoing, frame));
  }
  start_fade(outgoing, frame, 0, duration_frames);
}

void switch_media(Layer& layer, ShowFrame frame, const MediaSwitch& media) {
  if (layer.empty()) return;
  move_anchor(layer, frame);
  layer.frame_count = media.get_frame_count(layer.asset);
  if (layer.empty()) replace_content(layer, {});
}

void replace_content(Layer& layer, const Layer& content, ShowFrame origin) {
  const auto attenuation = layer.attenuation;
  layer = content;
  layer.attenuation = attenuation;
  layer.anchor_frame = origin + content.anchor_frame.value;
  layer.fade_start_frame = origin + content.fade_start_frame.value;
}

void restore_content(Layer& layer, const RestoredLayer& restored, ShowFrame origin,
                     bool is_chased) {
  const Layer previous = layer;
  replace_content(layer, restored.state, origin);
  if (layer.empty()) return;
  layer.is_position_chased = layer.is_fade_chased = is_chased;
  if (restored.keeps_manual_position && !previous.is_position_chased) {
    layer.loop = previous.loop;
    layer.paused = previous.paused;
    layer.suspended = previous.suspended;
    layer.anchor_frame = previous.anchor_frame;
    layer.anchor_position = previous.anchor_position;
    layer.is_position_chased = false;
  }
  if (restored.keeps_manual_fade && !previous.is_fade_chased) {
    layer.fade_suspended = previous.fade_suspended;
    layer.fade_start_frame = previous.fade_start_frame;
    layer.fade_duration_frames = previous.fade_duration_frames;
    layer.start_opacity = previous.start_opacity;
    layer.end_opacity = previous.end_opacity;
    layer.is_fade_chased = false;
  }
}

void suspend_layer(Layer& layer, ShowFrame frame) {
  if (layer.empty()) return;
  move_anchor(layer, frame);
  layer.suspended = true;
  if (layer.fade_suspended) return;
  start_fade(layer, frame, layer.end_opacity, get_remaining_fade_frames(layer, frame));
  layer.fade_suspended = true;
}

void resume_layer(Layer& layer, ShowFrame frame) {
  if (std::exchange(layer.suspended, false)) layer.anchor_frame = frame;
  if (std::exchange(layer.fade_suspended, false)) layer.fade_start_frame = frame;
}

MediaPosition get_position(const Layer& layer, ShowFrame frame, MediaVersion version) {
  const auto position = get_unbounded_position(layer, frame);
  return {layer.asset,
          layer.loop ? position % layer.frame_count : std::min(position, layer.frame_count - 1),
          version, layer.region};
}

std::int64_t get_remaining_frames(const Layer& layer, ShowFrame frame) {
  return std::max<std::int64_t>(layer.frame_count - get_unbounded_position(layer, frame), 0);
}

std::int32_t get_fade_opacity(const Layer& layer, ShowFrame frame) {
  // A restored fade can start after the frame of its anchor, if a voter's clock was ahead.
  const auto elapsed_frames =
      std::max<std::int64_t>(layer.fade_suspended ? 0 : frame - layer.fade_start_frame, 0);
  if (elapsed_frames >= layer.fade_duration_frames) return layer.end_opacity;
  const auto change =
      (layer.end_opacity - layer.start_opacity) * elapsed_frames / layer.fade_duration_frames;
  return layer.start_opacity + static_cast<std::int32_t>(change);
}

std::int32_t get_opacity(const Layer& layer, ShowFrame frame) {
  return static_cast<std::int32_t>(get_fade_opacity(layer, frame) *
                                   (kFullOpacity - layer.attenuation) / kFullOpacity);
}

std::optional<ShowFrame> get_end_frame(const Layer& layer) {
  if (layer.empty() || layer.paused || layer.suspended) return std::nullopt;
  return layer.anchor_frame + (layer.frame_count - layer.anchor_position);
}

}  // namespace cuelock
