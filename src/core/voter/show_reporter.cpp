#include "voter/show_reporter.h"

#include "cuelist/chase.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

Decision read_decision(const Log& log, const RequestRecord& record) {
  const auto operation = decode_entry(log.get_entry(record.log_index));
  const auto* refused = std::get_if<RefusedRequest>(&operation);
  return make_decision(
      (refused != nullptr ? refused->stamped : std::get<StampedRequest>(operation)).request,
      record.get_reply());
}

}  // namespace

Decision make_decision(const Request& request, Reply reply) {
  Decision decision{request.request_id, request.console, std::nullopt, std::move(reply)};
  if (const auto* command = std::get_if<TransportCommand>(&request.command)) {
    const auto& operation = command->operations.front();
    decision.verb = operation.verb;
    if (decision.reply.list.empty()) {
      decision.reply.list = operation.list;
      decision.reply.cue_number = operation.cue_number;
    }
  }
  if (const auto* cue = std::get_if<Cue>(&request.command);
      cue != nullptr && !cue->actions.empty()) {
    decision.action_type = cue->actions.front().type;
    decision.surfaces = get_addressed_surfaces(request);
  }
  if (const auto* change = std::get_if<ServiceChange>(&request.command)) {
    decision.surfaces = {change->surface};
    decision.in_service = change->in_service;
  }
  return decision;
}

ShowStatus make_show_status(const Log& log, const VoterStateMachine& state_machine,
                            const TimecodeTracker& timecode, const Decision* go_failure,
                            ShowFrame frame) {
  const auto& state = state_machine.get_state();
  const auto& loaded = state.shows.get_loaded();
  const auto& transport = state.decided_transport;
  ShowStatus status{.show = {loaded, &loaded->get_show()},
                    .show_index = loaded->get_index(),
                    .paused = transport.paused,
                    .chase_armed = transport.chase_armed,
                    .levels = state.levels.compute_table(frame).list_reduced_levels(),
                    .performance = transport.performance,
                    .timecode_sources = timecode.list_statuses(),
                    .is_panicked = state.last_panic_frame >= state.last_playback_frame};
  for (const auto& list : status.show->lists) {
    const auto& list_state = transport.get_list(list.name);
    const auto source = timecode.get_estimate(list.timecode_source);
    status.lists.push_back({loaded->find_playhead(list, list_state.playhead),
                            list_state.is_chasing(),
                            source.state != TimecodeState::kLost &&
                                is_rate_mismatch(list.timecode_rate, source.timecode.rate)});
    if (const auto go = state.ambiguous_gos.find(list.name); go != state.ambiguous_gos.end()) {
      status.lists.back().ambiguous_cue_number =
          state_machine.get_requests().read_record(go->second).get_reply().cue_number;
    }
  }
  if (const auto index = state.console_filter.find_skipped_request(frame)) {
    const auto refused = std::get<RefusedRequest>(decode_entry(log.get_entry(*index)));
    status.skipped_command =
        make_decision(refused.stamped.request, {ReplyStatus::kRefused, refused.refusal.reason});
  }
  if (go_failure != nullptr) {
    status.refused_go = *go_failure;
  } else if (state.last_go) {
    const auto& record = state_machine.get_requests().read_record(*state.last_go);
    if (record.get_reply().status == ReplyStatus::kRefused)
      status.refused_go = read_decision(log, record);
  }
  return status;
}

std::vector<Decision> list_committed_decisions(const Log& log,
                                               const VoterStateMachine& state_machine,
                                               LogIndex commit_index, LogIndex after,
                                               std::size_t max_count) {
  const auto& requests = state_machine.get_requests();
  const auto count = static_cast<RecordNumber>(max_count);
  auto end = requests.size();
  auto begin = end;
  // Every spilled record is decided.
  for (; begin > 0 && (begin > requests.count_spilled() || end - begin < count); --begin) {
    const auto& record = requests.read_record(begin - 1);
    if (record.log_index <= after) break;
    if (record.decision_index == LogIndex() || record.decision_index > commit_index)
      end = begin - 1;
  }
  std::vector<Decision> decisions;
  for (auto number = std::max(begin, end - count); number < end; ++number)
    decisions.push_back(read_decision(log, requests.read_record(number)));
  return decisions;
}

}  // namespace cuelock
