#include "verify/reference_timeline.h"

#include "base/hash.h"

namespace cuelock::verify {

std::int64_t ReferenceTimeline::Layer::get_position(ShowFrame frame) const {
  return running ? position + (frame - position_frame) : position;
}

std::int64_t ReferenceTimeline::Layer::get_opacity(ShowFrame frame) const {
  if (frame >= fade_start + fade_duration) return fade_to;
  return fade_from + ((fade_to - fade_from) * (frame - fade_start) / fade_duration);
}

ReferenceTimeline::ReferenceTimeline(const Evidence& evidence, const LogInterpreter& interpreter)
    : evidence_(evidence), interpreter_(interpreter) {
  restart_show();
}

void ReferenceTimeline::apply_release(const ReleaseStep& step) {
  bool changes_past = step.revoked;
  for (const LoggedRequest* logged : step.requests) {
    pending_.emplace(logged->stamped.assigned_frame, logged->position.index);
    changes_past = changes_past || logged->stamped.assigned_frame <= expected_.frame;
  }
  if (changes_past) restart_show();
}

const ExpectedFrame& ReferenceTimeline::compute_frame(ShowFrame frame) {
  if (frame < expected_.frame) restart_show();
  for (; !pending_.empty() && pending_.begin()->first <= frame; pending_.erase(pending_.begin())) {
    const LoggedRequest& logged = interpreter_.get_requests().at(pending_.begin()->second);
    if (interpreter_.is_executable(logged)) execute_request(logged);
  }
  expected_.frame = frame;
  expected_.content_hashes.clear();
  for (const Layers& layers : surfaces_) {
    expected_.content_hashes.push_back(hash_content(layers, frame));
  }
  return expected_;
}

void ReferenceTimeline::restart_show() {
  expected_ = {};
  media_ = get_initial_media(evidence_.rig);
  surfaces_.assign(evidence_.rig.surfaces.size(), {});
  pending_.clear();
  for (const auto& [index, logged] : interpreter_.get_requests()) {
    if (interpreter_.has_run(logged)) pending_.emplace(logged.stamped.assigned_frame, index);
  }
}

void ReferenceTimeline::execute_request(const LoggedRequest& logged) {
  const ShowFrame frame = logged.stamped.assigned_frame;
  const Command& command = logged.stamped.request.command;
  if (const auto* cue = std::get_if<Cue>(&command)) {
    execute_cue(*cue, frame);
  } else {
    switch_media(std::get<MediaSwitch>(command), frame);
  }
  expected_.history_hash = hash_words(
      std::array{expected_.history_hash, static_cast<std::uint64_t>(logged.position.term.value),
                 static_cast<std::uint64_t>(logged.position.index.value),
                 static_cast<std::uint64_t>(frame.value)});
}

void ReferenceTimeline::execute_cue(const Cue& cue, ShowFrame frame) {
  for (const Action& action : cue.actions) {
    if (action.type == ActionType::kPlay && media_.get_frame_count(action.asset) == 0) continue;
    for (const SurfaceId surface : action.surfaces.to_vector()) {
      execute_action(action, frame, surfaces_.at(surface.value).at(action.layer));
    }
  }
  ++expected_.cue_sequence;
}

void ReferenceTimeline::switch_media(const MediaSwitch& media, ShowFrame frame) {
  for (Layers& layers : surfaces_) {
    for (std::optional<Layer>& layer : layers) {
      if (!layer) continue;
      layer->position = get_media_position(*layer, frame);
      layer->position_frame = frame;
      if (media.get_frame_count(layer->asset) == 0) layer.reset();
    }
  }
  media_ = media;
}

std::int64_t ReferenceTimeline::get_media_position(const Layer& layer, ShowFrame frame) const {
  const auto frame_count = media_.get_frame_count(layer.asset);
  const auto position = layer.get_position(frame);
  return layer.loop ? position % frame_count : std::min(position, frame_count - 1);
}

void ReferenceTimeline::execute_action(const Action& action, ShowFrame frame,
                                       std::optional<Layer>& layer) {
  if (action.type == ActionType::kPlay) {
    layer = Layer{.asset = action.asset, .loop = action.loop, .fade_start = frame};
  }
  if (!layer) return;
  layer->position = layer->get_position(frame);
  layer->position_frame = frame;
  switch (action.type) {
    case ActionType::kPlay:
    case ActionType::kSeek:
      layer->position = action.position_frames;
      break;
    case ActionType::kPause:
    case ActionType::kResume:
      layer->running = action.type == ActionType::kResume;
      break;
    case ActionType::kLevel:
      break;
    case ActionType::kFade:
      layer->fade_from = layer->get_opacity(frame);
      layer->fade_to = action.opacity;
      layer->fade_start = frame;
      layer->fade_duration = action.duration_frames;
      break;
    case ActionType::kStop:
      layer.reset();
      break;
  }
}

std::uint64_t ReferenceTimeline::hash_content(const Layers& layers, ShowFrame frame) const {
  constexpr std::size_t kWordsPerLayer = 5;
  std::array<std::uint64_t, kWordsPerLayer * kLayerCount> words{};
  std::size_t word_count = 0;
  for (std::size_t layer_index = 0; layer_index < kLayerCount; ++layer_index) {
    const auto& layer = layers[layer_index];
    if (!layer || layer->get_opacity(frame) == 0) continue;
    const auto position = get_media_position(*layer, frame);
    words[word_count++] = layer_index;
    words[word_count++] = layer->asset.value;
    words[word_count++] = position;
    words[word_count++] = layer->get_opacity(frame);
    words[word_count++] = evidence_.get_media_digest({layer->asset, position, media_.version});
  }
  return hash_words(std::span(words).first(word_count));
}

}  // namespace cuelock::verify
