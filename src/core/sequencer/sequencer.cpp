#include "sequencer/sequencer.h"

#include "model/fan_out_time.h"

namespace cuelock {
namespace {

/// Cues are still stamped through a sink restart of this length, and then deferred.
constexpr Duration kSinkTimeout = 250ms;
/// Time for the report of a release made just before the cutoff to arrive.
constexpr Duration kReportDelay = 1ms;
/// Exceeds the longest backoff of a Reschedule.
constexpr Duration kMaxLogLead = 2s;
constexpr std::size_t kMaxUndecidedCount = 8192;
/// The leader sends its entries and heartbeats before it stamps more.
constexpr std::size_t kMaxBatchCount = 2000;
constexpr std::size_t kMaxBatchBytes = std::size_t{128} * 1024;
/// Every node handles a batch in one step, which must stay well below the election timeout.
constexpr std::size_t kMaxBatchActionCount = 2500;
/// A batch of any size costs two syncs and up to two wake-ups per surface. The gap between batches
/// therefore grows, from a sixth of this interval after a quiet period to all of it.
constexpr Duration kSustainedBatchInterval = 4ms;
constexpr int kBatchGapDivisor = 6;
constexpr Duration kMaxReleaseWait = 20ms;
/// A Reschedule reads every unreleased request in one step, so full batches must not accumulate.
constexpr Duration kMaxFullBatchReleaseWait = 250ms;
/// A few requests at once are usually the start of a burst that is arriving through several voters.
constexpr std::size_t kMinArrayCount = 100;
constexpr Duration kBurstGap = 300us;
constexpr Duration kMaxBurstWait = 1ms;
/// After a shorter stall, a voter forwards its attempts, so that their clients do not retry them.
/// The margin covers the time until the leader notices a stall.
constexpr Duration kMinOutageDuration = kMaxInputStall - 100ms;

bool contains_panic(const ForwardedRequests& requests) {
  std::string_view payloads = requests.payloads;
  for (const auto size : requests.sizes) {
    if (has_verb(decode_request_bytes(payloads.substr(0, size)), is_panic)) return true;
    payloads.remove_prefix(size);
  }
  return false;
}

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
      link_(context),
      request_{.leader = context.id, .round = {store.get_term(), 1}},
      release_index_(std::max(release_index, state_machine.get_state().release_index)) {}

void Sequencer::submit_requests(ForwardedRequests requests) {
  if (queued_requests_.empty()) {
    queued_count_ = 0;
    first_queued_time_ = context_.now;
  }
  last_queued_time_ = context_.now;
  if (state_machine_.get_state().undecided.size() + queued_count_ >= kMaxUndecidedCount) {
    // A panic passes the limit. So do its voter's earlier requests, which must not run after it.
    auto& panic_sequence = panic_sequences_[requests.sender];
    if (requests.last_sequence > panic_sequence && !contains_panic(requests)) return;
    panic_sequence = std::max(panic_sequence, requests.last_sequence);
  }
  queued_count_ += requests.sizes.size();
  queued_requests_.push_back(std::move(requests));
}

bool Sequencer::is_batch_due(LogIndex commit_index) {
  if (queued_requests_.empty() || !context_.check_deadline(next_batch_time_)) return false;
  // A third batch in flight would only take processor time from the first, so batches grow instead.
  // The wait for a release is bounded, because the request that unblocks it may be in the queue.
  const auto [index, deadline] = recent_batches_.front();
  const auto unreleased = store_.get_log().find_last_timed(release_index_, index);
  if (index > commit_index || (unreleased && !context_.check_deadline(deadline))) return false;
  const bool is_array = queued_count_ >= kMinArrayCount && last_queued_time_ == first_queued_time_;
  return queued_count_ == 1 || queued_count_ >= kMaxBatchCount || is_array ||
         context_.check_deadline(
             std::min(last_queued_time_ + scale_to_rig(kBurstGap, context_.rig),
                      first_queued_time_ + scale_to_rig(kMaxBurstWait, context_.rig)));
}

void Sequencer::stamp_batch() {
  sustained_time_ =
      std::max(sustained_time_, context_.now) +
      std::max(kSustainedBatchInterval, scale_to_rig(kSustainedBatchInterval / 2, context_.rig));
  next_batch_time_ = context_.now + (sustained_time_ - context_.now) / kBatchGapDivisor;
  const auto inputs = get_stamp_inputs();
  std::size_t count = 0;
  std::size_t byte_count = 0;
  std::size_t action_count = 0;
  const auto is_full = [&] {
    return byte_count >= kMaxBatchBytes || action_count >= kMaxBatchActionCount;
  };
  for (; !queued_requests_.empty() && count < kMaxBatchCount && !is_full();
       queued_requests_.pop_front()) {
    byte_count += queued_requests_.front().payloads.size();
    action_count += stamp_requests(queued_requests_.front(), inputs);
    count += queued_requests_.front().sizes.size();
  }
  queued_count_ -= count;
  const auto wait = is_full() ? kMaxFullBatchReleaseWait : kMaxReleaseWait;
  recent_batches_ = {recent_batches_.back(),
                     {store_.get_log().get_last_index(), context_.now + wait}};
  if (queued_requests_.empty()) return;
  next_batch_time_ = context_.now;
  context_.wake_at(next_batch_time_);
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
    auto request = decode_request_bytes(payloads.substr(0, size));
    payloads.remove_prefix(size);
    if (const auto* cue = std::get_if<Cue>(&request.command)) action_count += cue->actions.size();
    if (state_machine_.find_record(hash_bytes_wide(request.request_id), requests.scope) == nullptr)
      append_request(std::move(request), requests, inputs);
  }
  for (auto& successors : reorder_buffer_.complete_requests(requests)) {
    queued_count_ += successors.sizes.size();
    queued_requests_.push_back(std::move(successors));
  }
  return action_count;
}

void Sequencer::append_request(Request request, const ForwardedRequests& source,
                               const StampInputs& inputs) {
  auto operation = stamp_request(std::move(request), source, inputs);
  const auto* refused = std::get_if<RefusedRequest>(&operation);
  // A refusal is final, so it must not rest on reports that have merely not arrived yet. Later
  // requests do not wait for the switch.
  if (refused != nullptr && refused->refusal.reason == RefusalReason::kMediaMissing &&
      !(media_table_.is_complete() && media_table_.has_reports(refused->refusal.failed_players)))
    return;
  const bool timed = is_timed(operation);
  const auto index = append_operation(std::move(operation));
  if (!timed) untimed_index_ = index;
}

void Sequencer::receive_report(NodeId sender, const ReleaseReport& report) {
  state_machine_.follow_log();
  link_.observe_report(sender);
  if (report.round != request_.round) return;
  if (is_round_open() && report.sink_incarnation != request_.sink_incarnation) {
    context_.record_event("sink_restart_detected");
    start_round();
    return;
  }
  if (is_round_open() && report.sequence < report_sequence_) return;
  report_sequence_ = report.sequence;
  sink_clock_era_ = report.clock_era;
  sink_generation_ = get_host_generation(report.sink_incarnation);
  dark_surfaces_ = report.dark_surfaces;
  if (report.release.index > release_index_) {
    release_index_ = report.release.index;
    miss_count_ = 0;
  }
  if (!is_clock_current()) return;
  if (report.presenting) {
    presenting_time_ = context_.now;
    update_optional_surfaces();
  }
  if (!is_round_open()) append_reschedule(report);
  append_outcome(report.outcome);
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
  if (!list.takeovers.empty()) append_operation(list);
}

void Sequencer::chase_timecode(const TimecodeTracker& tracker) {
  // An anchor cannot be refused, so it must not depend on a request that still can.
  const auto& state_machine = state_machine_.get_state();
  if (!is_accepting() ||
      (!state_machine.undecided.empty() &&
       state_machine.undecided.front().index <= state_machine.last_chase_input_index))
    return;
  const auto inputs = get_stamp_inputs();
  auto anchors =
      chase_.make_anchors(tracker, state_machine_.get_show_inputs(),
                          context_.rig.frame_rate.get_frame_at(inputs.now), clock_.get_bound().era);
  if (anchors.empty()) return;
  // Frames do not decrease in log order, so a later stamp would defer the queued requests.
  auto frame = context_.rig.frame_rate.get_frame_at(inputs.now);
  if (!queued_requests_.empty() && queued_requests_.front().received_frame < frame)
    frame = frame - 1;
  append_operation(stamp_anchors(std::move(anchors), frame, inputs));
}

void Sequencer::poll(LogIndex commit_index, VoterSet healthy_voters,
                     const std::vector<LocalTime>& outage_starts) {
  observe_health(healthy_voters);
  outage_starts_ = outage_starts;
  if (!is_accepting()) queued_requests_.clear();
  if (is_batch_due(commit_index)) stamp_batch();
  if (is_round_open()) check_unreleased_requests();
  // Only released entries reach the sink's disk, and a Reschedule releases those before it.
  if (is_round_open() && untimed_index_ > release_index_ &&
      request_.reschedule_index <= release_index_ && state_machine_.get_state().undecided.empty())
    start_round();
  if (is_round_open()) {
    const auto after =
        std::max(std::exchange(scanned_index_, commit_index), request_.reschedule_index - 1);
    request_.limit = store_.get_log().find_last_timed(after, commit_index).value_or(request_.limit);
    offered_index_ = std::max(offered_index_, request_.limit.index);
  }
  const auto& state_machine = state_machine_.get_state();
  request_.decided_index = state_machine.decided_index;
  request_.out_of_service = state_machine.out_of_service;
  request_.healthy_voters = healthy_voters;
  if (is_clock_behind_log()) request_.logged_frame = state_machine.minimum_frame;
  link_.send_request(request_, !is_round_open() || !state_machine.undecided.empty() ||
                                   request_.limit.index > release_index_);
}

void Sequencer::observe_health(VoterSet healthy_voters) {
  for (std::size_t voter = 0; voter < healthy_times_.size(); ++voter) {
    auto& healthy_time = healthy_times_[voter];
    if (healthy_voters[voter]) healthy_time = context_.now;
    if (context_.now - healthy_time >= kMinOutageDuration)
      voter_failure_time_ = std::max(voter_failure_time_, {healthy_time});
  }
}

bool Sequencer::is_clock_current() const {
  return clock_.get_estimate() != nullptr && clock_.get_bound().era == sink_clock_era_ &&
         clock_.get_bound().sink_generation == sink_generation_;
}

bool Sequencer::is_clock_behind_log() const {
  const auto frame = clock_.get_frame_at(context_.now + kMaxLogLead);
  return frame && is_clock_current() &&
         state_machine_.get_state().minimum_frame > *frame + context_.rig.lead_frames;
}

bool Sequencer::is_accepting() const {
  return context_.now - presenting_time_ < kSinkTimeout && is_clock_current();
}

StampInputs Sequencer::get_stamp_inputs() const {
  std::vector<ShowFrame> outage_frames;
  outage_frames.reserve(outage_starts_.size());
  for (const auto start : outage_starts_)
    outage_frames.push_back(clock_.get_frame_at(start).value_or(ShowFrame()));
  return {context_.rig,
          state_machine_,
          clock_.get_estimate()->to_show_time(context_.now),
          dark_surfaces_,
          media_table_,
          snapshots_,
          voter_failure_time_ ? clock_.get_frame_at(*voter_failure_time_).value_or(ShowFrame())
                              : ShowFrame(),
          std::move(outage_frames)};
}

LogIndex Sequencer::append_operation(Operation operation) {
  const auto index = store_.append_operation(operation);
  state_machine_.apply_appended(std::move(operation));
  return index;
}

void Sequencer::start_round() {
  request_ = {.leader = context_.id, .round = {get_term(), request_.round.counter + 1}};
}

LogIndex Sequencer::find_release_limit(const ReleaseReport& report) const {
  const auto release = report.presented_release;
  if (release == LogPosition() || !store_.get_log().contains(release)) return offered_index_;
  // A request whose frame was presented without it had missed its cutoff, and blocked later ones.
  const auto tick = context_.rig.frame_rate.get_frame_at(report.presented_time);
  for (const auto& undecided : state_machine_.get_state().undecided) {
    if (undecided.index > std::max(release.index, release_index_) &&
        undecided.assigned_frame <= tick)
      return std::min(offered_index_, undecided.index - 1);
  }
  return offered_index_;
}

void Sequencer::append_reschedule(const ReleaseReport& report) {
  if (report.is_release_unknown) {
    const auto limit = find_release_limit(report);
    if (const auto kept = store_.get_log().find_last_timed(release_index_, limit))
      release_index_ = kept->index;
  }
  auto reschedule = make_reschedule(release_index_, miss_count_, get_stamp_inputs());
  reschedule.is_release_unknown = report.is_release_unknown;
  if (!reschedule.refused_entries.empty()) context_.record_event("reschedule_refused_requests");
  request_.sink_incarnation = report.sink_incarnation;
  request_.reschedule_index = append_operation(reschedule);
}

void Sequencer::append_outcome(Outcome outcome) {
  const auto& state_machine = state_machine_.get_state();
  if (state_machine.undecided.empty() || outcome.last_index <= state_machine.decided_index) return;
  std::erase_if(outcome.unconfirmed_cues, [&](const UnconfirmedCue& cue) {
    return cue.index <= state_machine.decided_index;
  });
  for (const auto index : state_machine.unconfirmed_cancels) {
    if (index <= outcome.last_index)
      outcome.unconfirmed_cues.push_back({index, context_.rig.get_all_surfaces()});
  }
  std::ranges::sort(outcome.unconfirmed_cues, {}, &UnconfirmedCue::index);
  if (!outcome.unconfirmed_cues.empty()) {
    context_.record_event("cue_unconfirmed");
  } else if (outcome.last_index < state_machine.undecided.front().index) {
    return;
  }
  outcome.settled_frame = context_.rig.frame_rate.get_frame_at(get_stamp_inputs().now);
  for (const auto& undecided : state_machine.undecided) {
    if (undecided.index <= outcome.last_index) continue;
    outcome.settled_frame = std::min(outcome.settled_frame, undecided.assigned_frame - 1);
  }
  store_.append_operation(std::move(outcome));
}

void Sequencer::update_optional_surfaces() {
  const auto& state_machine = state_machine_.get_state();
  const auto leaving = dark_surfaces_ - state_machine.out_of_service;
  const auto returning =
      state_machine.out_of_service - dark_surfaces_ - state_machine.disabled_by_operator;
  for (const auto surface : (leaving | returning).to_vector()) {
    if (!context_.rig.surfaces.at(surface.value).optional) continue;
    context_.record_event("optional_surface_changed");
    append_operation(
        StampedRequest{{.command = ServiceChange{surface, returning.contains(surface)}},
                       clock_.get_frame_at(context_.now).value_or(ShowFrame())});
  }
}

void Sequencer::check_unreleased_requests() {
  std::optional<ShowFrame> earliest_frame;
  const bool any_dark = !dark_surfaces_.empty();
  for (const auto& undecided : state_machine_.get_state().undecided) {
    if (undecided.index <= release_index_) continue;
    if (any_dark &&
        !(state_machine_.read_request(undecided).get_required_surfaces() & dark_surfaces_)
             .empty()) {
      // This request would block every later one until its cutoff.
      context_.record_event("required_surface_went_dark");
      start_round();
      return;
    }
    earliest_frame =
        std::min(undecided.assigned_frame, earliest_frame.value_or(undecided.assigned_frame));
  }
  if (!earliest_frame) return;
  const auto cutoff =
      clock_.get_estimate()->to_local_time(context_.rig.get_cutoff(*earliest_frame));
  if (context_.check_deadline(cutoff + kReportDelay)) {
    context_.record_event("cutoff_missed");
    ++miss_count_;
    start_round();
  }
}

}  // namespace cuelock
