#include "sim/fader_checker.h"

#include <set>

#include "sim/timing_checker.h"

namespace cuelock::sim {
namespace {

/// A move may wait for the end of its frame, and for the answer to the voter's previous cue.
constexpr Duration kCoalescingAllowance = 25ms;

}  // namespace

void FaderChecker::observe_level(const Action& action) {
  const Rig& rig = cluster_.get_rig();
  const auto time = cluster_.get_time();
  const auto due_frame = cluster_.get_show_frame(time + kCoalescingAllowance) + 1 + rig.lead_frames;
  for (const SurfaceId surface : action.surfaces.to_vector()) {
    Move& move = moves_[{surface, action.layer}].emplace_back(action.opacity);
    cluster_.get_scheduler().schedule_task(kCatchUpTimeout, [this, &move, time, due_frame] {
      if (cluster_.get_fault_end() + kRecoveryTimeout <= time) move.due_frame = due_frame;
    });
  }
}

std::size_t FaderChecker::match_move(Fader fader, std::size_t first_index,
                                     std::optional<std::int64_t> level, ShowFrame frame) const {
  const auto& moves = moves_.at(fader);
  for (auto index = first_index; index < moves.size(); ++index) {
    if (const auto due_frame = moves[index].due_frame; due_frame && *due_frame < frame) {
      throw Violation("level {} of surface {} layer {} missed frame {} without a recent fault",
                      moves[index].level, fader.first.value, fader.second, due_frame->value);
    }
    if (moves[index].level == level) return index;
  }
  if (!level) return moves.size();
  throw Violation("level {} of surface {} layer {} at frame {} is stale or was never sent", *level,
                  fader.first.value, fader.second, frame.value);
}

void FaderChecker::check_log(const verify::LogInterpreter& interpreter) const {
  std::set<std::string_view> request_ids;
  for (const Attempt& attempt : cluster_.get_attempts())
    request_ids.insert(attempt.request.request_id);
  std::multimap<ShowFrame, const Action*> actions;
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const auto* cue = std::get_if<Cue>(&logged.stamped.request.command);
    if (cue == nullptr || !interpreter.is_executable(logged) ||
        request_ids.contains(logged.stamped.request.request_id))
      continue;
    for (const Action& action : cue->actions)
      actions.emplace(logged.stamped.assigned_frame, &action);
  }
  std::map<Fader, std::size_t> next_indexes;
  for (const auto& [frame, action] : actions) {
    for (const SurfaceId surface : action->surfaces.to_vector()) {
      const Fader fader(surface, action->layer);
      auto& next_index = next_indexes[fader];
      if (next_index > 0 && moves_.at(fader)[next_index - 1].level == action->opacity) continue;
      next_index = match_move(fader, next_index, action->opacity, frame) + 1;
    }
  }
  for (const auto& [fader, moves] : moves_) {
    std::ignore = match_move(fader, next_indexes[fader], std::nullopt, ShowFrame(INT64_MAX));
  }
}

}  // namespace cuelock::sim
