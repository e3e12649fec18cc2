#include "cuelist/resolver.h"

#include <ranges>

#include "cuelist/list_schedule.h"
#include "timeline/layer.h"

namespace cuelock {
namespace {

using enum TransportVerb;

/// Bounds the size of an entry with several operations. Any single operation is accepted.
constexpr std::size_t kMaxCombinedCost = 2 * kMaxChainActionCount;

std::size_t find_previous_chain(const CueList& list, std::size_t index) {
  return index == 0 ? 0 : find_chain_start(list, index - 1);
}

Step make_stop_step(const ShowCue& cue) {
  Step step;
  for (const auto& action : cue.actions) {
    if (action.type == ActionType::kPlay)
      step.actions.push_back({ActionType::kStop, action.surfaces, action.layer});
  }
  return step;
}

/// A `play` of a missing asset whose clip would be on a layer after a Go to the cue at `index`.
const Action* find_missing_play(const CueList& list, std::size_t index, const MediaSwitch& media) {
  const auto cue_count = index + (list.cues[index].pre_wait_frames == 0 ? 1 : 0);
  LayerSurfaces replaced;
  for (const auto& cue : std::span(list.cues).first(cue_count) | std::views::reverse) {
    for (const auto& action : std::views::reverse(cue.actions)) {
      if (action.type > ActionType::kStop) continue;
      auto& surfaces = replaced.at(action.layer);
      if (is_missing_play(action, media) && !(action.surfaces - surfaces).empty()) return &action;
      surfaces = surfaces | action.surfaces;
    }
  }
  return nullptr;
}

/// The playhead of `list` after the operations that are resolved so far.
std::size_t find_playhead(const CueList& list, const Resolution& resolution,
                          const ShowInputs& inputs) {
  const auto* playhead = &inputs.transport.get_list(list.name).playhead;
  for (const auto& earlier : resolution.operations) {
    if (earlier.playhead && earlier.list == list.name) playhead = &*earlier.playhead;
  }
  return inputs.show.find_playhead(list, *playhead);
}

/// Completes the last operation of `resolution`.
RefusalReason resolve_list_operation(Resolution& resolution, const ShowInputs& inputs) {
  auto& resolved = resolution.operations.back();
  const auto verb = resolved.verb;
  const auto* found = inputs.show.find_list(resolved.list, resolved.cue_number);
  if (found == nullptr) return RefusalReason::kUnknownCue;
  const auto& list = *found;
  resolved.list = list.name;

  const auto playhead = find_playhead(list, resolution, inputs);
  const auto current = find_previous_chain(list, playhead);
  auto index =
      inputs.show.find_cue(list, resolved.cue_number).value_or(verb == kSetPlayhead ? 0 : playhead);
  if (verb == kNextPlayhead) index = std::min(find_chain_end(list, playhead), list.cues.size());
  if (verb == kPreviousPlayhead) index = current;
  if (verb == kBack) index = find_previous_chain(list, current);
  resolved.cue_number = make_playhead(list, index).next;

  if (verb == kStopCue) {
    resolved.steps = {make_stop_step(list.cues.at(index))};
    return RefusalReason::kNone;
  }
  if (fires_cue(verb) && index == list.cues.size()) return RefusalReason::kEndOfList;
  if (verb == kGoto || verb == kBack)
    resolved.layers = compute_layers_before(list, index, inputs.show.get_played_layers(list, false),
                                            inputs.media);
  if (fires_cue(verb) && (verb != kBack || current > 0)) {
    auto chain = make_chain(list, index, inputs.media);
    resolved.steps = std::move(chain.steps);
    // With this step, the command is refused like a GO of the cue that has the `play`.
    if (const auto* play =
            verb == kGoto || verb == kBack ? find_missing_play(list, index, inputs.media) : nullptr)
      resolved.steps.push_back({.actions = {*play}});
    resolved.is_manual = !list.cues[find_chain_start(list, index)].timecode_frame;
    resolution.duration_frames = std::max(resolution.duration_frames, chain.duration_frames);
    index = find_chain_end(list, index);
  } else if (verb == kBack) {
    resolved.cue_number.clear();
  }
  if (verb != kStart) resolved.playhead = make_playhead(list, index);
  return RefusalReason::kNone;
}

}  // namespace

tl::expected<Resolution, RefusalReason> resolve_command(const TransportCommand& command,
                                                        const ShowInputs& inputs) {
  Resolution resolution;
  std::size_t cost = 0;
  for (const auto& [verb, list, cue_number, actions, performance_name, duration_frames] :
       command.operations) {
    if (cost > kMaxCombinedCost) return tl::unexpected(RefusalReason::kScheduleFull);
    auto& resolved = resolution.operations.emplace_back(
        ResolvedOperation{.verb = verb,
                          .performance_name = performance_name,
                          .resets_controls = verb == kStartPerformance,
                          .duration_frames = duration_frames});
    if (uses_list(verb)) {
      resolved.list = list;
      resolved.cue_number = cue_number;
      if (const auto reason = resolve_list_operation(resolution, inputs);
          reason != RefusalReason::kNone)
        return tl::unexpected(reason);
    }
    if (verb == kActions) resolved.steps = {{.actions = actions}};
    if (addresses_all_surfaces(verb)) resolution.surfaces = inputs.rig.get_addressable_surfaces();
    // Restoring reads the whole list, so one command may do so only a few times.
    if (verb == kGoto || verb == kBack) cost += kMaxActionCount;

    for (const auto& restored : resolved.layers)
      resolution.surfaces = resolution.surfaces | restored.surfaces;
    for (const auto& step : resolved.steps) {
      cost += 1 + step.actions.size();
      for (const auto& action : step.actions)
        resolution.surfaces = resolution.surfaces | action.surfaces;
    }
  }
  return resolution;
}

}  // namespace cuelock
