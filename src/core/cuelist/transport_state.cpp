#include "cuelist/transport_state.h"

#include "timeline/sequence.h"

namespace cuelock {
namespace {

void update_reached_offset(ListState& list, ShowFrame frame) {
  const auto& anchor = list.anchor;
  if (!anchor || !anchor->is_rolling()) return;
  const auto next_offset = frame - anchor->origin_frame + 1;
  list.reached_offset = std::max(list.reached_offset, std::min(anchor->end_offset, next_offset));
  std::erase_if(list.armed_steps, [&](const ArmedStep& step) {
    if (step.offset >= next_offset) return false;
    list.executed_end_offset = std::max(list.executed_end_offset, step.offset + 1);
    return true;
  });
}

/// An update replaces the steps from its `first_offset`, except those of chains that have started.
void replace_armed_steps(ListState& list, const Anchor& anchor, const std::vector<Step>& steps) {
  if (anchor.type == AnchorType::kStart) list.executed_end_offset = anchor.first_offset;
  std::erase_if(list.armed_steps, [&](const ArmedStep& step) {
    return anchor.has_whole_chains
               ? step.chain_offset >= std::max(anchor.first_offset, list.executed_end_offset)
               : step.offset >= anchor.first_offset;
  });
  for (const auto& step : steps)
    list.armed_steps.push_back({step.offset_frames, get_chain_offset(step)});
}

void end_sequence(ListState& list, ShowFrame frame) {
  auto& anchor = list.anchor;
  if (!anchor) return;
  update_reached_offset(list, frame);
  if (anchor->is_rolling()) list.ended_sequence.emplace(*anchor).end_offset = list.reached_offset;
  anchor->type = AnchorType::kStop;
  list.armed_steps.clear();
}

}  // namespace

bool ListState::is_chain_stopped(const TimedCue& timed, const Anchor& start) const {
  if (!start.resume_offset) return false;
  const auto stop = cue_stop_frames.find(timed.first_cue->number);
  return stop != cue_stop_frames.end() && start.origin_frame + timed.chain_offset <= stop->second;
}

void TransportState::remap_playheads(const LoadedShow& show) {
  for (const auto& list : show.get_show().lists) lists.try_emplace(list.name);
  for (auto& [name, list] : lists) {
    show.remap_playhead(name, list.playhead);
    if (show.find_list(name) == nullptr) list.is_paused = false;
    if (!list.is_paused) list.stop_frame.reset();
  }
}

void TransportState::apply_operation(const ResolvedOperation& operation, ShowFrame frame) {
  using enum TransportVerb;
  const auto verb = operation.verb;
  if (operation.playhead) lists[operation.list].playhead = *operation.playhead;
  if (operation.anchor) {
    auto& list = lists[operation.list];
    if (operation.anchor->type == AnchorType::kUpdate) {
      update_reached_offset(list, frame);
    } else {
      end_sequence(list, frame);
      list.reached_offset = operation.anchor->first_offset;
      list.source_change = operation.anchor;
    }
    replace_armed_steps(list, *operation.anchor, operation.steps);
    if (operation.anchor->type == AnchorType::kStart)
      list.start_show_index = operation.anchor->show_index;
    if (operation.anchor->restores_layers()) {
      list.stop_frame.reset();
      list.is_paused = false;
      if (!operation.anchor->resume_offset) list.cue_stop_frames.clear();
    }
    list.anchor = operation.anchor;
  }
  if (verb == kStopCue && get_list(operation.list).anchor)
    lists[operation.list].cue_stop_frames[operation.cue_number] = frame;
  if (verb == kPause || verb == kResume || verb == kStop || verb == kPanic) paused = verb == kPause;
  if (verb == kArmChase || verb == kDisarmChase || verb == kPanic) chase_armed = verb == kArmChase;
  if (verb == kStartPerformance)
    performance = {performance.number + 1, operation.performance_name, true, frame};
  if (verb == kEndPerformance) performance.running = false;
  for (auto& [name, list] : lists) {
    if (verb == kStop) list.stop_frame = frame;
    if (!chase_armed) list.stop_frame.reset();
    list.is_paused = chase_armed && (list.is_paused || (paused && list.is_chasing()));
    if (verb == kStartPerformance) list.playhead = {};
    if (paused || !chase_armed) end_sequence(list, frame);
  }
}

const ListState& TransportState::get_list(const std::string& name) const {
  static const ListState kInitialState;
  const auto found = lists.find(name);
  return found == lists.end() ? kInitialState : found->second;
}

}  // namespace cuelock
