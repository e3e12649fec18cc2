#include "verify/reference/reference_layer.h"

namespace cuelock::verify {
namespace {

/// Only a restored layer can have a `start` after `frame`.
std::int64_t count_elapsed_frames(ShowFrame start, ShowFrame frame) {
  return std::max(frame, start) - start;
}

}  // namespace

void ReferenceLayer::execute_action(const Action& action, ShowFrame frame,
                                    const MediaSwitch& media) {
  switch (action.type) {
    case ActionType::kPlay:
      if (media.get_frame_count(action.asset) == 0) break;
      clip_ = {action.asset, media.get_frame_count(action.asset), action.loop, action.region};
      fade_ = {0, kFullOpacity, frame, action.duration_frames};
      [[fallthrough]];
    case ActionType::kSeek:
      set_position(action.position_frames, frame);
      break;
    case ActionType::kPause:
    case ActionType::kResume:
      if (!empty()) set_position(get_media_position(frame), frame);
      clip_.paused = action.type == ActionType::kPause;
      break;
    case ActionType::kFade:
      fade_ = {get_opacity(frame), action.opacity, frame, action.duration_frames};
      break;
    case ActionType::kStop:
      remove_clip();
      break;
    case ActionType::kLevel:
      level_ = action.opacity;
      break;
  }
}

void ReferenceLayer::switch_media(const MediaSwitch& media, ShowFrame frame) {
  if (empty()) return;
  set_position(get_media_position(frame), frame);
  clip_.frame_count = media.get_frame_count(clip_.asset);
}

void ReferenceLayer::restore_state(const Layer& state, ShowFrame origin, const MediaSwitch& media) {
  clip_ = {state.asset,  state.empty() ? 0 : media.get_frame_count(state.asset),
           state.loop,   state.region,
           state.paused, state.suspended};
  set_position(state.anchor_position, origin + state.anchor_frame.value);
  fade_ = {state.start_opacity, state.end_opacity, origin + state.fade_start_frame.value,
           state.fade_duration_frames, state.fade_suspended};
}

void ReferenceLayer::mark_action(const Action& action, bool is_chased) {
  if (action.type == ActionType::kLevel) return;
  if (action.type != ActionType::kFade) is_position_chased_ = is_chased;
  if (action.type == ActionType::kFade || action.type == ActionType::kPlay)
    is_fade_chased_ = is_chased;
}

void ReferenceLayer::apply_restore(const RestoredLayer& restored, ShowFrame origin,
                                   const MediaSwitch& media, bool is_chased) {
  ReferenceLayer complete;
  complete.restore_state(restored.state, origin, media);
  if (!keeps_position(restored)) {
    clip_ = complete.clip_;
    is_position_chased_ = is_chased;
  }
  clip_.region = restored.state.region;
  if (!restored.keeps_manual_fade || is_fade_chased_) {
    fade_ = complete.fade_;
    is_fade_chased_ = is_chased;
  }
}

void ReferenceLayer::take_outgoing_clip(const ReferenceLayer& layer, ShowFrame frame,
                                        std::int64_t duration_frames) {
  if ((layer.empty() ? 0 : layer.get_opacity(frame)) >= (empty() ? 0 : get_opacity(frame))) {
    *this = layer;
  } else {
    const auto elapsed_frames = fade_.suspended ? 0 : frame - fade_.start_frame;
    duration_frames = std::min(duration_frames, fade_.duration_frames - elapsed_frames);
  }
  fade_ = {get_opacity(frame), 0, frame, duration_frames};
}

void ReferenceLayer::set_suspended(bool suspended, ShowFrame frame) {
  if (empty()) return;
  if (suspended || clip_.suspended)
    set_position(suspended ? get_media_position(frame) : get_position(frame), frame);
  clip_.suspended = suspended;
  if (fade_.suspended == suspended) return;
  const auto elapsed_frames = suspended ? count_elapsed_frames(fade_.start_frame, frame) : 0;
  fade_ = {get_opacity(frame), fade_.to, frame,
           std::max<std::int64_t>(fade_.duration_frames - elapsed_frames, 0), suspended};
}

std::int64_t ReferenceLayer::get_media_position(ShowFrame frame) const {
  const auto position = get_position(frame);
  return clip_.loop ? position % clip_.frame_count : std::min(position, clip_.frame_count - 1);
}

std::int64_t ReferenceLayer::get_shown_opacity(ShowFrame frame) const {
  return empty() ? 0 : get_opacity(frame) * level_ / kFullOpacity;
}

std::optional<ShowFrame> ReferenceLayer::find_end_frame() const {
  if (clip_.paused || clip_.suspended) return std::nullopt;
  return clip_.position_frame + std::max<std::int64_t>(clip_.frame_count - clip_.position, 0);
}

std::int64_t ReferenceLayer::get_position(ShowFrame frame) const {
  return clip_.position +
         (clip_.paused || clip_.suspended ? 0 : count_elapsed_frames(clip_.position_frame, frame));
}

std::int64_t ReferenceLayer::get_opacity(ShowFrame frame) const {
  if (fade_.suspended) return fade_.from;
  const auto elapsed_frames = count_elapsed_frames(fade_.start_frame, frame);
  if (elapsed_frames >= fade_.duration_frames) return fade_.to;
  return fade_.from + ((fade_.to - fade_.from) * elapsed_frames / fade_.duration_frames);
}

void ReferenceLayer::set_position(std::int64_t position, ShowFrame frame) {
  clip_.position = position;
  clip_.position_frame = frame;
}

}  // namespace cuelock::verify
