#include "sim/checkers/fader_checker.h"

#include "sim/checkers/timing_checker.h"

namespace cuelock::sim {
namespace {

/// A move may wait for the end of its frame, and for the answer to the voter's previous cue.
constexpr Duration kCoalescingAllowance = 25ms;

struct LoggedLevel {
  std::int64_t level = kFullOpacity;
  std::multimap<ShowFrame, GlobalTime> command_frames;
};

/// Indexed by SurfaceId and layer.
using LoggedLevels = std::vector<std::array<LoggedLevel, kFaderCount>>;

/// By request id, the time of the last attempt.
using SendTimes = std::map<std::string_view, GlobalTime>;

LoggedLevels replay_levels(const verify::LogInterpreter& interpreter, std::size_t surface_count,
                           ShowFrame last_frame, const SendTimes& send_times = {}) {
  std::multimap<ShowFrame, const StampedRequest*> requests;
  for (const auto& [index, logged] : interpreter.get_requests()) {
    if (interpreter.is_executable(logged) && logged.stamped.assigned_frame <= last_frame)
      requests.emplace(logged.stamped.assigned_frame, &logged.stamped);
  }
  LoggedLevels levels(surface_count);
  const auto set_levels = [&](const Cue& cue, std::pair<ShowFrame, GlobalTime> arrival) {
    for (const Action& action : cue.actions) {
      if (action.type != ActionType::kLevel) continue;
      for (const SurfaceId surface : action.surfaces.to_vector()) {
        LoggedLevel& logged = levels.at(surface.value).at(action.layer);
        logged.level = action.opacity;
        if (cue.move_times.empty()) logged.command_frames.insert(arrival);
      }
    }
  };
  for (const auto& [assigned_frame, stamped] : requests) {
    const Request* request = &stamped->request;
    const auto sent = send_times.find(request->request_id);
    const auto arrival = request->is_immediate() && sent != send_times.end()
                             ? std::pair(stamped->received_frame, sent->second)
                             : std::pair(assigned_frame, kNever);
    if (const auto* cue = std::get_if<Cue>(&request->command)) set_levels(*cue, arrival);
    const auto* command = std::get_if<TransportCommand>(&request->command);
    if (command == nullptr) continue;
    for (const TransportOperation& operation : command->operations) {
      set_levels({operation.actions}, arrival);
      if (operation.verb != TransportVerb::kStartPerformance) continue;
      Action reset{.type = ActionType::kLevel,
                   .surfaces = SurfaceSet::make_prefix(surface_count),
                   .opacity = kFullOpacity};
      for (; reset.layer < kFaderCount; ++reset.layer) set_levels({{reset}}, arrival);
    }
  }
  return levels;
}

}  // namespace

std::vector<Incarnation> FaderChecker::list_processes() const {
  std::vector<Incarnation> processes;
  for (const NodeId voter : cluster_.get_voters()) {
    const Host& host = cluster_.get_host(voter);
    processes.push_back(host.is_running() ? host.get_incarnation() : Incarnation());
  }
  return processes;
}

void FaderChecker::observe_event(NodeId node, std::string_view name) {
  if (name == "voter_recovering") recovery_times_.at(node.value) = cluster_.get_time();
}

bool FaderChecker::may_be_lost(const Move& move) const {
  const auto processes = list_processes();
  const auto voter_index = move.attempt->voter.value;
  if (processes[voter_index] == move.processes[voter_index]) return false;
  const auto restart_count = std::ranges::count_if(processes, [&](Incarnation process) {
    return std::ranges::count(move.processes, process) == 0;
  });
  return !move.attempt->is_accepted || recovery_times_.at(voter_index) > move.time ||
         (processes.size() > 1 && restart_count > std::ssize(processes) / 2);
}

void FaderChecker::check_status(const verify::LogInterpreter& interpreter,
                                const ClusterStatus& status) {
  const auto expected =
      replay_levels(interpreter, status.surfaces.size(), status.show_frame.value());
  LoggedLevels reported(expected.size());
  for (const Action& action : status.show.value().levels) {
    for (const SurfaceId surface : action.surfaces.to_vector())
      reported.at(surface.value).at(action.layer).level = action.opacity;
  }
  for (std::size_t index = 0; index < expected.size(); ++index) {
    if (!std::ranges::equal(expected[index], reported[index], {}, &LoggedLevel::level,
                            &LoggedLevel::level))
      throw Violation("a voter's status has wrong levels for surface {}", index);
  }
}

void FaderChecker::observe_level(const LevelAttempt& attempt) {
  const Action& action = attempt.action;
  const Rig& rig = cluster_.get_rig();
  const auto time = cluster_.get_time();
  const auto due_frame = cluster_.get_show_frame(time + kCoalescingAllowance) + 1 + rig.lead_frames;
  for (const SurfaceId surface : action.surfaces.to_vector()) {
    Move& move = moves_[{surface, action.layer}].emplace_back(
        Move{action.opacity, std::nullopt, &attempt, time, cluster_.get_show_frame(time),
             list_processes()});
    cluster_.get_scheduler().schedule_task(kCatchUpTimeout, [this, &move, time, due_frame] {
      if (cluster_.get_fault_end() + kRecoveryTimeout <= time) move.due_frame = due_frame;
    });
  }
}

std::size_t FaderChecker::match_move(Fader fader, std::size_t first_index,
                                     std::optional<std::int64_t> level, ShowFrame frame,
                                     const CommandFrames& commands) const {
  const auto& moves = moves_.at(fader);
  for (auto index = first_index; index < moves.size(); ++index) {
    if (const auto due_frame = moves[index].due_frame;
        due_frame && *due_frame < frame &&
        !moves[index].is_superseded(commands, *due_frame - cluster_.get_rig().lead_frames)) {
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
  SendTimes send_times;
  for (const Attempt& attempt : cluster_.get_attempts())
    send_times[attempt.request.request_id] = attempt.sent_at;
  std::multimap<ShowFrame, const Action*> actions;
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const auto* cue = std::get_if<Cue>(&logged.stamped.request.command);
    if (cue == nullptr || !interpreter.is_executable(logged) ||
        send_times.contains(logged.stamped.request.request_id))
      continue;
    for (const Action& action : cue->actions)
      actions.emplace(logged.stamped.assigned_frame, &action);
  }
  constexpr ShowFrame kLastFrame(INT64_MAX);
  const auto levels =
      replay_levels(interpreter, cluster_.get_rig().surfaces.size(), kLastFrame, send_times);
  const auto get_commands = [&](Fader fader) -> const CommandFrames& {
    return levels.at(fader.first.value).at(fader.second).command_frames;
  };
  std::map<Fader, std::size_t> next_indexes;
  for (const auto& [frame, action] : actions) {
    for (const SurfaceId surface : action->surfaces.to_vector()) {
      const Fader fader(surface, action->layer);
      auto& next_index = next_indexes[fader];
      if (next_index > 0 && moves_.at(fader)[next_index - 1].level == action->opacity) continue;
      next_index = match_move(fader, next_index, action->opacity, frame, get_commands(fader)) + 1;
    }
  }
  for (const auto& [fader, moves] : moves_) {
    const auto& commands = get_commands(fader);
    std::ignore = match_move(fader, next_indexes[fader], std::nullopt, kLastFrame, commands);
    const Move& last = moves.back();
    if (next_indexes[fader] < moves.size() && !may_be_lost(last) &&
        !last.is_superseded(commands, kLastFrame)) {
      throw Violation("the last level {} of surface {} layer {} was lost", last.level,
                      fader.first.value, fader.second);
    }
  }
}

}  // namespace cuelock::sim
