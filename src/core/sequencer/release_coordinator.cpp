#include "sequencer/release_coordinator.h"

#include "sequencer/append_operation.h"

namespace cuelock {
namespace {

/// Cues are still stamped through a sink restart of this length, and then deferred.
constexpr Duration kSinkTimeout = 250ms;
constexpr Duration kFirstReportTimeout = 20ms;
/// Time for the report of a release made just before the cutoff to arrive.
constexpr Duration kMinReportDelay = 1ms;
/// Exceeds the longest backoff of a Reschedule.
constexpr Duration kMaxLogLead = 2s;

}  // namespace

ReleaseCoordinator::ReleaseCoordinator(NodeContext& context, VoterStore& store,
                                       VoterStateMachine& state_machine, const ClockFollower& clock,
                                       LogIndex release_index,
                                       std::function<StampInputs()> get_stamp_inputs)
    : context_(context),
      store_(store),
      state_machine_(state_machine),
      clock_(clock),
      get_stamp_inputs_(std::move(get_stamp_inputs)),
      link_(context),
      request_{.leader = context.id, .round = {store.get_term(), 1}},
      release_index_(std::max(release_index, state_machine.get_state().release_index)) {}

void ReleaseCoordinator::receive_report(NodeId sender, const ReleaseReport& report) {
  state_machine_.follow_log();
  link_.observe_report(sender, report);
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
  sink_load_ = report.load;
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

void ReleaseCoordinator::poll(LogIndex commit_index, VoterSet healthy_voters) {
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
  const auto& state = state_machine_.get_state();
  request_.decided_index = state.decided_index;
  request_.out_of_service = state.out_of_service;
  request_.healthy_voters = healthy_voters;
  if (is_clock_behind_log()) request_.logged_frame = state.minimum_frame;
  link_.send_request(request_, !is_round_open() || !state.undecided.empty() ||
                                   request_.limit.index > release_index_);
}

bool ReleaseCoordinator::is_clock_current() const {
  return clock_.get_estimate() != nullptr && clock_.get_bound().era == sink_clock_era_ &&
         clock_.get_bound().sink_generation == sink_generation_;
}

bool ReleaseCoordinator::is_clock_behind_log() const {
  const auto frame = clock_.get_frame_at(context_.now + kMaxLogLead);
  return frame && is_clock_current() &&
         state_machine_.get_state().minimum_frame > *frame + context_.rig.lead_frames;
}

bool ReleaseCoordinator::is_accepting() const {
  return context_.now - presenting_time_ < kSinkTimeout && is_clock_current();
}

bool ReleaseCoordinator::is_starting() const {
  return report_sequence_ == 0 && context_.now - start_time_ < kFirstReportTimeout;
}

void ReleaseCoordinator::start_round() {
  request_ = {.leader = context_.id, .round = {get_term(), request_.round.counter + 1}};
}

LogIndex ReleaseCoordinator::find_release_limit(const ReleaseReport& report) const {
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

void ReleaseCoordinator::append_reschedule(const ReleaseReport& report) {
  if (report.is_release_unknown) {
    const auto limit = find_release_limit(report);
    if (const auto kept = store_.get_log().find_last_timed(release_index_, limit))
      release_index_ = kept->index;
  }
  auto reschedule = make_reschedule(release_index_, miss_count_, get_stamp_inputs_());
  reschedule.is_release_unknown = report.is_release_unknown;
  if (!reschedule.refused_entries.empty()) context_.record_event("reschedule_refused_requests");
  request_.sink_incarnation = report.sink_incarnation;
  request_.reschedule_index = append_operation(store_, state_machine_, reschedule);
}

void ReleaseCoordinator::append_outcome(Outcome outcome) {
  const auto& state = state_machine_.get_state();
  if (state.undecided.empty() || outcome.last_index <= state.decided_index) return;
  std::erase_if(outcome.unconfirmed_cues,
                [&](const UnconfirmedCue& cue) { return cue.index <= state.decided_index; });
  for (const auto index : state.unconfirmed_cancels) {
    if (index <= outcome.last_index)
      outcome.unconfirmed_cues.push_back({index, context_.rig.get_all_surfaces()});
  }
  std::ranges::sort(outcome.unconfirmed_cues, {}, &UnconfirmedCue::index);
  if (!outcome.unconfirmed_cues.empty()) {
    context_.record_event("cue_unconfirmed");
  } else if (outcome.last_index < state.undecided.front().index) {
    return;
  }
  outcome.settled_frame = context_.rig.frame_rate.get_frame_at(get_stamp_inputs_().now);
  for (const auto& undecided : state.undecided) {
    if (undecided.index <= outcome.last_index) continue;
    outcome.settled_frame = std::min(outcome.settled_frame, undecided.assigned_frame - 1);
  }
  store_.append_operation(std::move(outcome));
}

void ReleaseCoordinator::update_optional_surfaces() {
  const auto& state = state_machine_.get_state();
  const auto leaving = dark_surfaces_ - state.out_of_service;
  const auto returning = state.out_of_service - dark_surfaces_ - state.disabled_by_operator;
  for (const auto surface : (leaving | returning).to_vector()) {
    if (!context_.rig.surfaces.at(surface.value).optional) continue;
    context_.record_event("optional_surface_changed");
    append_operation(
        store_, state_machine_,
        StampedRequest{{.command = ServiceChange{surface, returning.contains(surface)}},
                       clock_.get_frame_at(context_.now).value_or(ShowFrame())});
  }
}

void ReleaseCoordinator::check_unreleased_requests() {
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
  const auto cutoff = clock_.get_estimate()->to_local_time(
      context_.rig.get_cutoff(*earliest_frame) - sink_load_.cutoff_advance);
  if (context_.check_deadline(cutoff + std::max(kMinReportDelay, context_.round_trip))) {
    context_.record_event("cutoff_missed");
    ++miss_count_;
    start_round();
  }
}

}  // namespace cuelock
