#include "sequencer/sequencer.h"

#include "sequencer/append_operation.h"

namespace cuelock {
namespace {

/// After a shorter stall, a voter forwards its attempts, so that their clients do not retry them.
/// The margin covers the time until the leader notices a stall.
constexpr Duration kMinOutageDuration = kMaxInputStall - 100ms;

}  // namespace

Sequencer::Sequencer(NodeContext& context, VoterStore& store, VoterStateMachine& state_machine,
                     const ClockFollower& clock, const MediaTable& media_table,
                     const SnapshotBuilder& snapshots, LogIndex release_index)
    : context_(context),
      store_(store),
      state_machine_(state_machine),
      clock_(clock),
      media_table_(media_table),
      snapshots_(snapshots),
      coordinator_(context, store, state_machine, clock, release_index,
                   [this] { return get_stamp_inputs(); }) {}

void Sequencer::submit_requests(ForwardedRequests requests) {
  batcher_.add_requests(std::move(requests), state_machine_.get_state().undecided.size());
}

std::size_t Sequencer::stamp_requests(const ForwardedRequests& requests,
                                      const StampInputs& inputs) {
  // The sender has seen a change of performance that this leader has yet to decide again.
  if (requests.scope > state_machine_.get_state().get_request_scope()) return 0;
  if (!store_.get_log().contains(requests.log_position)) return 0;
  if (reorder_buffer_.hold_if_early(requests)) {
    context_.record_event("forwarded_requests_held");
    return 0;
  }
  std::size_t action_count = 0;
  std::string_view payloads = requests.payloads;
  for (const auto size : requests.sizes) {
    const auto bytes = payloads.substr(0, size);
    auto request = decode_request_bytes(bytes);
    payloads.remove_prefix(size);
    if (const auto* cue = std::get_if<Cue>(&request.command)) action_count += cue->actions.size();
    if (state_machine_.find_record(hash_bytes_wide(request.request_id), requests.scope) != nullptr)
      continue;
    if (takeover_queue_.has_console(request.console)) {
      takeover_queue_.add_request(std::move(request), requests, inputs);
      continue;
    }
    auto operation = stamp_request(std::move(request), requests, inputs);
    if (const auto* refused = std::get_if<RefusedRequest>(&operation);
        refused != nullptr && refused->refusal.reason == RefusalReason::kConsoleNotFollowed &&
        TakeoverQueue::can_hold(refused->stamped.request)) {
      takeover_queue_.add_request(decode_request_bytes(bytes), requests, inputs);
    } else {
      append_request(std::move(operation));
    }
  }
  for (auto& successors : reorder_buffer_.complete_requests(requests))
    batcher_.requeue_requests(std::move(successors));
  return action_count;
}

void Sequencer::append_request(Operation operation) {
  const auto* refused = std::get_if<RefusedRequest>(&operation);
  // A refusal is final, so it must not rest on reports that have merely not arrived yet. Later
  // requests do not wait for the switch.
  if (refused != nullptr && refused->refusal.reason == RefusalReason::kMediaMissing &&
      !(media_table_.is_complete() && media_table_.has_reports(refused->refusal.failed_players)))
    return;
  const bool timed = is_timed(operation);
  const auto index = append_operation(store_, state_machine_, std::move(operation));
  if (!timed) coordinator_.add_untimed_request(index);
}

void Sequencer::log_takeovers(const SinkStatus& status) {
  state_machine_.follow_log();
  TakeoverList list;
  for (SurfaceId id; id.value < status.surfaces.size(); ++id) {
    const auto& surface = status.surfaces[id.value];
    if (surface.takeover_frame > ShowFrame() &&
        surface.epoch > state_machine_.get_state().epochs.at(id.value)) {
      list.takeovers.push_back({id, surface.epoch, surface.takeover_frame});
    }
  }
  if (!list.takeovers.empty()) append_operation(store_, state_machine_, list);
}

void Sequencer::admit_joining_surfaces(const SinkStatus& status) {
  const auto& state = state_machine_.get_state();
  for (const auto surface : (state.joining_surfaces - state.disabled_by_operator).to_vector()) {
    if (surface.value >= status.surfaces.size()) return;
    const auto& surface_status = status.surfaces[surface.value];
    if (!status.presenting || !surface_status.on_air || surface_status.dark) continue;
    context_.record_event("surface_joined");
    append_operation(store_, state_machine_,
                     StampedRequest{{.command = ServiceChange{surface, true}},
                                    context_.rig.frame_rate.get_frame_at(get_stamp_inputs().now)});
  }
}

void Sequencer::chase_timecode(const TimecodeTracker& tracker) {
  // An anchor cannot be refused, so it must not depend on a request that still can.
  const auto& state = state_machine_.get_state();
  if (!is_accepting() ||
      (!state.undecided.empty() && state.undecided.front().index <= state.last_chase_input_index))
    return;
  const auto inputs = get_stamp_inputs();
  auto anchors =
      chase_.make_anchors(tracker, state_machine_.get_show_inputs(),
                          context_.rig.frame_rate.get_frame_at(inputs.now), clock_.get_bound().era);
  if (anchors.empty()) return;
  // Frames do not decrease in log order, so a later stamp would defer the queued requests.
  auto frame = context_.rig.frame_rate.get_frame_at(inputs.now);
  if (batcher_.has_request_before(frame)) frame = frame - 1;
  append_operation(store_, state_machine_, stamp_anchors(std::move(anchors), frame, inputs));
}

void Sequencer::poll(LogIndex commit_index, VoterSet healthy_voters,
                     const std::vector<LocalTime>& outage_starts,
                     const SinkEvidence& sink_evidence) {
  observe_health(healthy_voters);
  outage_starts_ = outage_starts;
  if (!is_accepting() && !is_starting()) batcher_.clear();
  if (is_accepting()) stamp_due_batch();
  if (is_accepting() && !takeover_queue_.empty() &&
      batcher_.is_previous_frame_stamped(*clock_.get_estimate()))
    takeover_queue_.poll(get_stamp_inputs());
  coordinator_.poll(commit_index, healthy_voters, sink_evidence);
}

void Sequencer::stamp_due_batch() {
  auto budget = coordinator_.get_release_budget();
  if (budget) budget = get_cutoff_budget(context_.rig, coordinator_.get_sink_load(), *budget);
  if (!batcher_.is_batch_due(coordinator_.get_release_index(), *clock_.get_estimate(), budget))
    return;
  const auto inputs = get_stamp_inputs();
  batcher_.take_batch([&](const auto& requests) { return stamp_requests(requests, inputs); });
}

void Sequencer::observe_health(VoterSet healthy_voters) {
  for (std::size_t voter = 0; voter < healthy_times_.size(); ++voter) {
    auto& healthy_time = healthy_times_[voter];
    if (healthy_voters[voter]) healthy_time = context_.now;
    if (context_.now - healthy_time >= kMinOutageDuration)
      voter_failure_time_ = std::max(voter_failure_time_, {healthy_time});
  }
}

StampInputs Sequencer::get_stamp_inputs() const {
  std::vector<ShowFrame> outage_frames;
  outage_frames.reserve(outage_starts_.size());
  for (const auto start : outage_starts_)
    outage_frames.push_back(clock_.get_frame_at(start).value_or(ShowFrame()));
  return {context_.rig,
          state_machine_,
          clock_.get_estimate()->to_show_time(context_.now),
          coordinator_.get_dark_surfaces(),
          media_table_,
          snapshots_,
          voter_failure_time_ ? clock_.get_frame_at(*voter_failure_time_).value_or(ShowFrame())
                              : ShowFrame(),
          std::move(outage_frames),
          coordinator_.get_sink_load(),
          coordinator_.get_release_budget().value_or(Duration())};
}

}  // namespace cuelock
