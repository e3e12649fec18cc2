#include "sim/checkers/list_model.h"

#include <span>

namespace cuelock::sim {
namespace {

/// Frames after a restore at which two layers are compared. The last is after every clip and fade.
constexpr std::array kComparedFrames{0, 1, 2, 7, 40, 130, 1001};

std::int64_t get_clip_frames(const Action& action, const MediaSwitch& media) {
  if (action.type != ActionType::kPlay || action.loop) return 0;
  return std::max<std::int64_t>(media.get_frame_count(action.asset) - action.position_frames, 0);
}

/// Its `surfaces` are those on which it is the cue's last `play` or `stop`.
std::optional<Action> find_longest_clip(const ShowCue& cue, const MediaSwitch& media) {
  std::optional<Action> longest;
  for (std::size_t index = 0; index < cue.actions.size(); ++index) {
    Action clip = cue.actions[index];
    for (const Action& later : std::span(cue.actions).subspan(index + 1)) {
      if (later.layer == clip.layer && later.type <= ActionType::kStop)
        clip.surfaces = clip.surfaces - later.surfaces;
    }
    if (!clip.surfaces.empty() &&
        get_clip_frames(clip, media) > (longest ? get_clip_frames(*longest, media) : 0))
      longest = clip;
  }
  return longest;
}

std::int64_t get_longest_fade(const ShowCue& cue) {
  return cue.actions.empty()
             ? 0
             : std::ranges::max(cue.actions, {}, &Action::duration_frames).duration_frames;
}

/// From the actions of `cue` to the start of the next cue, if nothing is paused or sought.
std::int64_t get_nominal_delay(const ShowCue& cue, const MediaSwitch& media) {
  if (cue.continuation != Continuation::kAutoFollow) return cue.post_wait_frames;
  const auto clip = find_longest_clip(cue, media);
  return cue.post_wait_frames + (clip ? get_clip_frames(*clip, media) : get_longest_fade(cue));
}

void add_played_layers(const std::vector<Action>& actions, PlayedState& state) {
  for (const Action& action : actions) {
    if (action.type != ActionType::kPlay) continue;
    for (const SurfaceId surface : action.surfaces.to_vector())
      state.layers.try_emplace({surface, action.layer});
  }
}

void execute_actions(const std::vector<Action>& actions, ShowFrame frame, const MediaSwitch& media,
                     PlayedState& state) {
  for (const Action& action : actions) {
    for (const SurfaceId surface : action.surfaces.to_vector()) {
      const auto entry = state.layers.find({surface, action.layer});
      if (entry != state.layers.end()) entry->second.execute_action(action, frame, media);
    }
  }
}

auto get_appearance(const verify::ReferenceLayer& layer, ShowFrame frame) {
  if (layer.empty()) return std::tuple<AssetId, std::int64_t, std::int64_t, Region>({}, -1, 0, {});
  return std::tuple(layer.get_asset(), layer.get_media_position(frame),
                    layer.get_shown_opacity(frame), layer.get_region());
}

/// The trigger that starts a cycle. Requires a list with a trigger.
std::int64_t find_cycle_trigger(const CueList& list) {
  std::set<std::int64_t> triggers;
  std::optional<std::int64_t> first_listed;
  for (const ShowCue& cue : list.cues) {
    if (cue.timecode_frame) triggers.insert(*cue.timecode_frame);
    if (!first_listed) first_listed = cue.timecode_frame;
  }
  const auto hour_frames = make_timecode({1}, list.timecode_rate).value().frame_number;
  const auto get_gap_before = [&](std::int64_t trigger) {
    const auto found = triggers.find(trigger);
    return trigger - (found == triggers.begin() ? *triggers.rbegin() - (24 * hour_frames)
                                                : *std::prev(found));
  };
  const auto trigger = *std::ranges::max_element(triggers, {}, get_gap_before);
  const bool spans_midnight =
      trigger == first_listed || (get_gap_before(trigger) > 12 * hour_frames &&
                                  get_gap_before(*triggers.begin()) < hour_frames);
  return spans_midnight ? trigger : *triggers.begin();
}

struct PassedStep {
  ShowFrame frame;
  const Anchor* anchor = nullptr;
  const Step* step = nullptr;
};

/// The steps before the position of each anchor, in execution order. If a list starts, those of
/// stopped sources come first.
std::vector<PassedStep> list_passed_steps(const std::vector<AnchoredSteps>& lists) {
  std::vector<PassedStep> passed_steps;
  for (const AnchoredSteps& list : lists) {
    const Anchor& anchor = list.anchor;
    for (const Step& step : list.steps) {
      if (step.offset_frames < anchor.first_offset + (anchor.is_rolling() ? 0 : 1) &&
          !list.is_stopped(step))
        passed_steps.push_back({anchor.origin_frame + step.offset_frames, &anchor, &step});
    }
  }
  std::ranges::stable_sort(passed_steps, {}, &PassedStep::frame);
  if (std::ranges::count(lists, AnchorType::kStart,
                         [](const AnchoredSteps& list) { return list.anchor.type; }) > 0) {
    std::ranges::stable_partition(
        passed_steps, [](const PassedStep& passed) { return !passed.anchor->is_rolling(); });
  }
  return passed_steps;
}

/// For each layer, the last of `passed_steps` that plays on it or stops it.
std::map<LayerKey, PassedStep> find_last_replacements(const std::vector<PassedStep>& passed_steps,
                                                      const MediaSwitch& media) {
  std::map<LayerKey, PassedStep> replacements;
  for (const PassedStep& passed : passed_steps) {
    for (const Action& action : passed.step->actions) {
      if (action.type != ActionType::kStop &&
          (action.type != ActionType::kPlay || media.get_frame_count(action.asset) == 0))
        continue;
      for (const SurfaceId surface : action.surfaces.to_vector())
        replacements[{surface, action.layer}] = passed;
    }
  }
  return replacements;
}

void add_changes_since_resume(const std::vector<PassedStep>& passed_steps,
                              const std::map<LayerKey, PassedStep>& owners, PlayedState& state) {
  for (const auto& address : state.conditional_layers) {
    const PassedStep& owner = owners.at(address);
    const auto resume_frame = owner.anchor->origin_frame + owner.anchor->resume_offset.value();
    const auto first = std::ranges::find(passed_steps, owner.step, &PassedStep::step);
    for (const auto& [frame, anchor, step] : std::ranges::subrange(first, passed_steps.end())) {
      if (frame < resume_frame || !anchor->restores_layers()) continue;
      for (const Action& action : step->actions) {
        if (action.layer != address.second || !action.surfaces.contains(address.first)) continue;
        if (action.type == ActionType::kFade) state.faded_layers.insert(address);
        if (action.type > ActionType::kStop && action.type <= ActionType::kSeek)
          state.moved_layers.insert(address);
      }
    }
  }
}

}  // namespace

bool AnchoredSteps::is_stopped(const Step& step) const {
  const auto& [cue_number, offset_frames] = step.trigger.value();
  return anchor.resume_offset && cue_stop_frames.contains(cue_number) &&
         cue_stop_frames.at(cue_number) >= anchor.origin_frame + offset_frames;
}

std::size_t scan_to_chain_end(const CueList& list, std::size_t cue_index) {
  while (cue_index < list.cues.size()) {
    if (list.cues[cue_index++].continuation == Continuation::kNone) break;
  }
  return cue_index;
}

std::size_t find_previous_chain(const CueList& list, std::size_t cue_index) {
  std::size_t start_index = 0;
  while (scan_to_chain_end(list, start_index) < cue_index)
    start_index = scan_to_chain_end(list, start_index);
  return start_index;
}

std::vector<Step> list_chain_steps(const CueList& list, std::size_t cue_index,
                                   const MediaSwitch& media) {
  std::vector<Step> steps;
  std::int64_t offset = 0;
  for (const auto end_index = scan_to_chain_end(list, cue_index); cue_index < end_index;
       ++cue_index) {
    const ShowCue& cue = list.cues[cue_index];
    Step& step = steps.emplace_back(cue.number, offset + cue.pre_wait_frames, cue.actions);
    offset = step.offset_frames + get_nominal_delay(cue, media);
    const auto clip = find_longest_clip(cue, media);
    if (cue.continuation == Continuation::kAutoFollow && clip) {
      step.followed_layer = {clip->surfaces.to_vector().front(), clip->layer};
      offset = cue.post_wait_frames;
    }
  }
  return steps;
}

std::int64_t get_trigger_offset(Timecode trigger, FrameRate frame_rate) {
  const FrameRate timecode_rate = get_frame_rate(trigger.rate);
  const auto numerator = frame_rate.numerator * timecode_rate.denominator;
  const auto denominator = frame_rate.denominator * timecode_rate.numerator;
  const auto [quotient, remainder] =
      std::div((2 * trigger.frame_number * numerator) + denominator, 2 * denominator);
  return quotient - (remainder < 0 ? 1 : 0);
}

std::vector<Step> list_timecode_steps(const CueList& list, const MediaSwitch& media,
                                      FrameRate frame_rate, std::int64_t first_offset,
                                      std::int64_t end_offset) {
  const auto cycle_trigger = find_cycle_trigger(list);
  const auto get_offset = [&](std::int64_t trigger, std::int64_t cycle) {
    const auto day = trigger < cycle_trigger ? cycle + 1 : cycle;
    return get_trigger_offset(
        {list.timecode_rate, trigger + (day * get_day_frame_count(list.timecode_rate))},
        frame_rate);
  };
  std::int64_t cycle = 0;
  while (get_offset(cycle_trigger, cycle) > first_offset) --cycle;
  std::vector<Step> steps;
  for (; cycle <= 0 || get_offset(cycle_trigger, cycle) < end_offset; ++cycle) {
    std::optional<std::int64_t> offset;
    ChainTrigger trigger;
    for (const ShowCue& cue : list.cues) {
      if (cue.timecode_frame) offset = get_offset(*cue.timecode_frame, cycle);
      if (!offset) continue;
      if (cue.timecode_frame) trigger = {cue.number, *offset};
      steps.emplace_back(cue.number, *offset + cue.pre_wait_frames, cue.actions, std::nullopt,
                         trigger);
      offset = steps.back().offset_frames + get_nominal_delay(cue, media);
      if (cue.continuation == Continuation::kNone) offset.reset();
    }
  }
  std::ranges::stable_sort(steps, {}, [](const Step& step) {
    return std::pair(step.offset_frames, step.trigger.value().offset_frames);
  });
  return steps;
}

std::optional<std::string> PlayedState::find_difference(
    const std::vector<RestoredLayer>& restored_layers, const MediaSwitch& media) const {
  auto remaining = layers;
  for (const RestoredLayer& restored : restored_layers) {
    verify::ReferenceLayer actual;
    actual.restore_state(restored.state, origin, media);
    for (const SurfaceId surface : restored.surfaces.to_vector()) {
      const auto expected = remaining.extract({surface, restored.layer});
      if (expected.empty() ||
          restored.is_conditional != conditional_layers.contains(expected.key()) ||
          restored.keeps_manual_position !=
              (restored.is_conditional && !moved_layers.contains(expected.key())) ||
          restored.keeps_manual_fade !=
              (restored.is_conditional && !faded_layers.contains(expected.key())) ||
          std::ranges::any_of(kComparedFrames, [&](int offset) {
            return get_appearance(actual, first_frame + offset) !=
                   get_appearance(expected.mapped(), first_frame + offset);
          })) {
        return fmt::format("surface {} layer {} {}", surface.value, restored.layer,
                           expected.empty() ? "is not the list's" : "differs");
      }
    }
  }
  if (remaining.empty()) return std::nullopt;
  const auto [surface, layer] = remaining.begin()->first;
  return fmt::format("surface {} layer {} is not restored", surface.value, layer);
}

PlayedState play_until_cue(const CueList& list, std::size_t cue_index, const MediaSwitch& media) {
  PlayedState state;
  for (const ShowCue& cue : list.cues) add_played_layers(cue.actions, state);
  ShowFrame frame;
  ShowFrame fade_end;
  for (const ShowCue& cue : std::span(list.cues).first(cue_index)) {
    frame = frame + cue.pre_wait_frames;
    execute_actions(cue.actions, frame, media, state);
    fade_end = std::max(fade_end, frame + get_longest_fade(cue));
    frame =
        cue.continuation == Continuation::kNone ? fade_end : frame + get_nominal_delay(cue, media);
  }
  state.origin = state.first_frame = frame;
  return state;
}

PlayedState play_until_anchors(const std::vector<AnchoredSteps>& lists, const MediaSwitch& media) {
  const auto first = std::ranges::find_if(lists, &Anchor::restores_layers, &AnchoredSteps::anchor);
  PlayedState state{.origin = first->anchor.origin_frame};
  PlayedState reset_state;
  for (const auto& [anchor, steps, stop_frames] : lists) {
    if (!anchor.restores_layers()) continue;
    state.first_frame = std::max(state.first_frame, anchor.origin_frame + anchor.first_offset);
    for (const Step& step : steps) {
      add_played_layers(step.actions, state);
      if (!anchor.resume_offset) add_played_layers(step.actions, reset_state);
    }
  }
  const auto passed_steps = list_passed_steps(lists);
  for (const auto& [frame, anchor, step] : passed_steps) {
    if (anchor->restores_layers()) execute_actions(step->actions, frame, media, state);
  }

  const auto owners = find_last_replacements(passed_steps, media);
  for (const auto& [address, owner] : owners) {
    if (!owner.anchor->restores_layers()) state.layers.erase(address);
  }
  for (auto& [address, layer] : state.layers) {
    if (!owners.contains(address)) continue;
    const auto& [frame, anchor, step] = owners.at(address);
    if (anchor->type == AnchorType::kLocate)
      layer.set_suspended(true, anchor->origin_frame + anchor->first_offset);
    if (step->offset_frames < anchor->resume_offset) state.conditional_layers.insert(address);
  }
  add_changes_since_resume(passed_steps, owners, state);
  std::erase_if(state.layers, [&](const auto& entry) {
    return owners.contains(entry.first)
               ? entry.second.empty() && state.conditional_layers.contains(entry.first)
               : !reset_state.layers.contains(entry.first);
  });
  return state;
}

}  // namespace cuelock::sim
