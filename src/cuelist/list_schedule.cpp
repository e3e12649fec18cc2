#include "cuelist/list_schedule.h"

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
  for (const auto& action : cue.actions) {
    const auto clip_frames = media.get_frame_count(action.asset) - action.position_frames;
    if (action.type == ActionType::kPlay && !action.loop && clip_frames > ending.delay_frames) {
      ending = {clip_frames, LayerAddress{action.surfaces.get_first(), action.layer}};
    }
  }
  return ending.followed_layer ? ending : Ending{get_fade_frames(cue)};
}

/// Appends the chain from the cue at `index`, fired at `offset`. Returns the offset at which its
/// last wait and fade have ended.
std::int64_t append_chain(std::vector<TimedCue>& schedule, const CueList& list, std::size_t index,
                          std::int64_t offset, const MediaSwitch& media) {
  auto end_offset = offset;
  for (const auto& cue : std::span(list.cues).subspan(index, find_chain_end(list, index) - index)) {
    offset += cue.pre_wait_frames;
    schedule.push_back({&cue, offset});
    end_offset = std::max(end_offset, offset + get_fade_frames(cue));
    offset += find_ending(cue, media).delay_frames + cue.post_wait_frames;
  }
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

std::vector<TimedCue> make_timecode_schedule(const CueList& list, FrameRate frame_rate,
                                             const MediaSwitch& media) {
  std::vector<TimedCue> schedule;
  for (std::size_t index = 0; index < list.cues.size(); ++index) {
    if (const auto trigger = list.cues[index].timecode_frame) {
      const auto offset =
          round_to_frames(Timecode{list.timecode_rate, *trigger}.get_elapsed_time(), frame_rate);
      append_chain(schedule, list, index, offset, media);
    }
  }
  std::ranges::stable_sort(schedule, {}, &TimedCue::offset_frames);
  std::size_t cost = 0;
  for (auto& timed : schedule)
    timed.preceding_cost = std::exchange(cost, cost + timed.cue->get_cost());
  return schedule;
}

std::vector<RestoredLayer> compute_layers(std::span<const TimedCue> schedule,
                                          std::size_t played_count, const MediaSwitch& media) {
  std::array<SurfaceSet, kLayerCount> open_surfaces;
  for (const auto& timed : schedule) {
    for (const auto& action : timed.cue->actions) {
      auto& surfaces = open_surfaces.at(action.layer);
      if (action.type == ActionType::kPlay) surfaces = surfaces | action.surfaces;
    }
  }
  std::vector<RestoredLayer> layers;
  for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
    if (!open_surfaces[layer].empty()) layers.push_back({open_surfaces[layer], layer});
  }

  // Nothing before a layer's last play or stop matters, so few actions remain to be applied.
  std::vector<std::pair<Action, ShowFrame>> effective;
  for (auto index = played_count; index-- > 0;) {
    const auto& actions = schedule[index].cue->actions;
    for (auto action_index = actions.size(); action_index-- > 0;) {
      const auto& action = actions[action_index];
      auto& surfaces = open_surfaces.at(action.layer);
      if (is_missing_play(action, media) || (surfaces & action.surfaces).empty()) continue;
      effective.emplace_back(action, schedule[index].offset_frames).first.surfaces =
          surfaces & action.surfaces;
      if (action.type <= ActionType::kStop) surfaces = surfaces - action.surfaces;
    }
  }
  for (; !effective.empty(); effective.pop_back())
    apply_to_layers(layers, effective.back().first, effective.back().second, media);
  return layers;
}

std::vector<RestoredLayer> compute_layers_before(const CueList& list, std::size_t index,
                                                 const MediaSwitch& media) {
  std::vector<TimedCue> schedule;
  schedule.reserve(list.cues.size());
  for (std::int64_t offset = 0; schedule.size() < list.cues.size();)
    offset = append_chain(schedule, list, schedule.size(), offset, media);
  const auto origin = schedule.at(index).offset_frames - list.cues[index].pre_wait_frames;
  for (auto& timed : schedule) timed.offset_frames -= origin;
  return compute_layers(schedule, index, media);
}

}  // namespace cuelock
