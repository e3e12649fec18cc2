#include "cuelist/list_schedule.h"

#include <ranges>

#include "timeline/layer.h"

namespace cuelock {
namespace {

std::int64_t get_fade_frames(const ShowCue& cue) {
  std::int64_t frames = 0;
  for (const auto& action : cue.actions) frames = std::max(frames, action.duration_frames);
  return frames;
}

/// From a cue's actions to the start of its post-wait, and the clip that determines that.
struct Ending {
  std::int64_t delay_frames = 0;
  std::optional<LayerAddress> followed_layer;
};

Ending find_ending(const ShowCue& cue, const MediaSwitch& media) {
  if (cue.continuation != Continuation::kAutoFollow) return {};
  Ending ending;
  for (const auto& action : list_remaining_clips(cue)) {
    const auto clip_frames = media.get_frame_count(action.asset) - action.position_frames;
    if (!action.loop && clip_frames > ending.delay_frames) {
      ending = {clip_frames, LayerAddress{action.surfaces.get_first(), action.layer}};
    }
  }
  return ending.followed_layer ? ending : Ending{get_fade_frames(cue)};
}

/// The offset at which the last wait and fade of `chain` have ended.
std::int64_t find_end_offset(std::span<const TimedCue> chain) {
  std::int64_t end_offset = 0;
  for (const auto& timed : chain)
    end_offset = std::max(end_offset, timed.offset_frames + get_fade_frames(*timed.cue));
  return end_offset;
}

/// Applies `action` to its part of `layers`, splitting the sets of surfaces that it covers partly.
void apply_to_layers(std::vector<RestoredLayer>& layers, const Action& action, ShowFrame frame,
                     const MediaSwitch& media) {
  for (auto index = layers.size(); index-- > 0;) {
    if (layers[index].layer != action.layer || (layers[index].surfaces & action.surfaces).empty())
      continue;
    if (const auto rest = layers[index].surfaces - action.surfaces; !rest.empty()) {
      layers.push_back({rest, action.layer, layers[index].state});
      layers[index].surfaces = layers[index].surfaces - rest;
    }
    apply_action(layers[index].state, action, frame, media);
  }
}

/// Reads cues backwards. Nothing before a layer's last play or stop matters, so in a long list it
/// usually needs only a few.
class StateCollector {
 public:
  StateCollector(const LayerSurfaces& played, const MediaSwitch& media)
      : open_surfaces_(played), media_(media) {
    for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
      if (!played[layer].empty()) layers_.push_back({played[layer], layer});
    }
    open_layer_count_ = layers_.size();
  }

  [[nodiscard]] bool is_complete() const { return open_layer_count_ == 0; }

  /// `schedule` starts `shift` frames from the origin.
  void prepend_cues(std::span<const TimedCue> schedule, std::int64_t shift) {
    for (auto timed = schedule.rbegin(); timed != schedule.rend() && !is_complete(); ++timed) {
      for (const auto& action : std::views::reverse(timed->cue->actions))
        prepend_action(action, ShowFrame(timed->offset_frames + shift));
    }
  }

  std::vector<RestoredLayer> take_layers() {
    for (; !effective_.empty(); effective_.pop_back())
      apply_to_layers(layers_, effective_.back().first, effective_.back().second, media_);
    return std::move(layers_);
  }

 private:
  void prepend_action(const Action& action, ShowFrame frame) {
    auto& surfaces = open_surfaces_.at(action.layer);
    if (is_missing_play(action, media_) || (surfaces & action.surfaces).empty()) return;
    effective_.emplace_back(action, frame).first.surfaces = surfaces & action.surfaces;
    if (action.type <= ActionType::kStop) surfaces = surfaces - action.surfaces;
    if (surfaces.empty()) --open_layer_count_;
  }

  LayerSurfaces open_surfaces_;
  const MediaSwitch& media_;
  std::size_t open_layer_count_ = 0;
  std::vector<RestoredLayer> layers_;
  std::vector<std::pair<Action, ShowFrame>> effective_;
};

}  // namespace

std::size_t find_chain_start(const CueList& list, std::size_t index) {
  while (index > 0 && list.cues[index - 1].continuation != Continuation::kNone) --index;
  return index;
}

std::size_t find_chain_end(const CueList& list, std::size_t index) {
  while (index + 1 < list.cues.size() && list.cues[index].continuation != Continuation::kNone)
    ++index;
  return index + 1;
}

Chain make_chain(const CueList& list, std::size_t index, const MediaSwitch& media) {
  std::vector<TimedCue> schedule;
  append_chain(schedule, list, index, 0, media);
  Chain chain{.duration_frames = schedule.back().offset_frames};
  std::int64_t origin = 0;
  for (const auto& timed : schedule) {
    const auto ending = find_ending(*timed.cue, media);
    chain.steps.push_back({timed.cue->number, timed.offset_frames - origin, timed.cue->actions,
                           ending.followed_layer});
    if (ending.followed_layer) origin = timed.offset_frames + ending.delay_frames;
  }
  return chain;
}

std::int64_t round_to_frames(Duration duration, FrameRate frame_rate) {
  // Times are rounded to nanoseconds, so the extra one makes an exact half round up.
  return frame_rate.get_frame_at(ShowTime(duration + (frame_rate.get_period() / 2) + 1ns)).value;
}

void append_chain(std::vector<TimedCue>& schedule, const CueList& list, std::size_t index,
                  std::int64_t offset, const MediaSwitch& media) {
  const auto chain_offset = offset;
  for (const auto& cue : std::span(list.cues).subspan(index, find_chain_end(list, index) - index)) {
    offset += cue.pre_wait_frames;
    schedule.push_back({&cue, offset, &list.cues[index], chain_offset});
    offset += find_ending(cue, media).delay_frames + cue.post_wait_frames;
  }
}

std::vector<RestoredLayer> compute_layers(std::span<const TimedCue> schedule,
                                          const LayerSurfaces& played, const MediaSwitch& media) {
  StateCollector collector(played, media);
  collector.prepend_cues(schedule, 0);
  return collector.take_layers();
}

std::vector<RestoredLayer> compute_layers_before(const CueList& list, std::size_t index,
                                                 const LayerSurfaces& played,
                                                 const MediaSwitch& media) {
  StateCollector collector(played, media);
  auto start = find_chain_start(list, index);
  std::vector<TimedCue> chain;
  append_chain(chain, list, start, 0, media);
  auto shift = list.cues[index].pre_wait_frames - chain[index - start].offset_frames;
  collector.prepend_cues(std::span(chain).first(index - start), shift);
  while (start > 0 && !collector.is_complete()) {
    start = find_chain_start(list, start - 1);
    chain.clear();
    append_chain(chain, list, start, 0, media);
    shift -= find_end_offset(chain);
    collector.prepend_cues(chain, shift);
  }
  return collector.take_layers();
}

}  // namespace cuelock
