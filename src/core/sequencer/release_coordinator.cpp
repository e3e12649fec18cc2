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
/// How long a silent member may stay while no cutoff is due, and a new one may wait for a pause.
constexpr Duration kMaxExclusionDelay = 150ms;
constexpr Duration kMaxAdmissionDelay = 50ms;
/// A busy sink reports sooner.
constexpr Duration kMinFailureDuration = 40ms;
constexpr int kMaxPacedMissCount = 2;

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
      links_(context.rig.sink_count, SinkLink(context)),
      request_{.leader = context.id, .round = {store.get_term(), 1}},
      release_index_(std::max(release_index, state_machine.get_state().release_index)) {}

void ReleaseCoordinator::receive_report(NodeId sender, const ReleaseReport& report) {
  state_machine_.follow_log();
  links_.at(report.sink_index).observe_report(sender, report);
  if (report.member) {
    receive_member_report(report);
  } else {
    receive_sole_report(report);
  }
}

void ReleaseCoordinator::observe_release(LogIndex index) {
  if (index <= release_index_) return;
  release_index_ = index;
  miss_count_ = 0;
}

void ReleaseCoordinator::count_miss() {
  context_.record_event("cutoff_missed");
  ++miss_count_;
  // Later misses in a row denote an outage, and have their own backoff.
  if (miss_count_ > kMaxPacedMissCount) return;
  const bool was_paced = pacer_.get_budget().has_value();
  pacer_.observe_miss();
  if (!was_paced && pacer_.get_budget()) context_.record_event("pacing_started");
}

void ReleaseCoordinator::receive_member_report(const ReleaseReport& report) {
  if (report.round.term != get_term()) return;
  reports_.add_report(report);
  observe_release(report.release.index);
  const auto& round = get_last_sink_round();
  const auto sink = context_.rig.get_sink(report.sink_index);
  if (report.member->can_hold && report.member->round >= round.era) {
    sink_clock_era_ = report.clock_era;
    sink_generation_ = report.clock_generation;
  }
  if (round.find_member(sink) == nullptr) return;
  report_sequence_ = report.sequence;
  dark_surfaces_ = reports_.find_dark_surfaces(round);
  if (sink == round.arbiter) sink_load_ = report.load;
  if (!is_clock_current()) return;
  if (report.presenting) {
    presenting_time_ = context_.now;
    update_optional_surfaces();
  }
  const auto& state = state_machine_.get_state();
  auto outcome = reports_.merge_outcomes(round, state.decided_index);
  if (const auto unserved = reports_.find_unserved_surfaces(round); !unserved.empty()) {
    for (const auto& undecided : state.undecided) {
      if (undecided.index > outcome.last_index) break;
      const auto surfaces =
          state_machine_.read_request(undecided).get_required_surfaces() & unserved;
      if (surfaces.empty()) continue;
      auto& cues = outcome.unconfirmed_cues;
      auto cue = std::ranges::lower_bound(cues, undecided.index, {}, &UnconfirmedCue::index);
      if (cue == cues.end() || cue->index != undecided.index)
        cue = cues.insert(cue, {undecided.index});
      cue->surfaces = cue->surfaces | surfaces;
    }
  }
  append_outcome(std::move(outcome));
}

void ReleaseCoordinator::receive_sole_report(const ReleaseReport& report) {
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
  observe_release(report.release.index);
  if (!is_clock_current()) return;
  if (report.presenting) {
    presenting_time_ = context_.now;
    update_optional_surfaces();
  }
  if (!is_round_open()) open_sole_round(report);
  append_outcome(report.outcome);
}

void ReleaseCoordinator::poll(LogIndex commit_index, VoterSet healthy_voters,
                              const SinkEvidence& evidence) {
  if (is_round_open()) check_unreleased_requests();
  // Only released entries reach the sink's disk, and a Reschedule releases those before it.
  if (is_round_open() && untimed_index_ > release_index_ &&
      request_.reschedule_index <= release_index_ && state_machine_.get_state().undecided.empty())
    start_round();
  if (context_.rig.has_sink_pairs()) manage_sink_round(evidence);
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
  request_.required_surface_count = required_surface_count_;
  request_.min_cutoff_advance = pacer_.get_cutoff_advance();
  request_.is_paced = pacer_.get_budget().has_value();
  if (is_clock_behind_log()) request_.logged_frame = state.minimum_frame;
  send_requests(evidence);
}

void ReleaseCoordinator::send_requests(const SinkEvidence& evidence) {
  const bool awaits_report = !is_round_open() || !state_machine_.get_state().undecided.empty() ||
                             request_.limit.index > release_index_;
  if (!context_.rig.has_sink_pairs()) return links_.front().send_request(request_, awaits_report);
  const auto inputs = get_round_inputs(evidence);
  for (auto request = request_; request.sink_index < links_.size(); ++request.sink_index) {
    const auto sink = context_.rig.get_sink(request.sink_index);
    request.dark_surfaces = dark_surfaces_;
    request.sink_round.reset();
    request.sealed_round.reset();
    if (reports_.get_row(sink).get_member().round < context_.sink_round.position)
      request.sink_round = context_.sink_round;
    if (!is_round_open() && needs_seal(sink, inputs))
      request.sealed_round = inputs.previous.position;
    links_[request.sink_index].send_request(
        request, awaits_report && inputs.previous.find_member(sink) != nullptr);
  }
}

const SinkRound& ReleaseCoordinator::get_last_sink_round() const {
  // After the loss of the voters' disks, only the sinks may have a committed round.
  const auto& logged = state_machine_.get_state().sink_rounds.back();
  return context_.sink_round.position > logged.position ? context_.sink_round : logged;
}

RoundInputs ReleaseCoordinator::get_round_inputs(const SinkEvidence& evidence) const {
  const auto& state = state_machine_.get_state();
  return {context_.rig, context_.now, get_last_sink_round(),    request_.round,
          reports_,     evidence,     state.hosts.get_latest(), state.out_of_service,
          context_.id};
}

LocalTime ReleaseCoordinator::find_next_cutoff(const RoundInputs& inputs) const {
  auto known_index = release_index_;
  for (const auto& member : inputs.previous.members) {
    if (!has_sink(context_.rig, inputs.evidence.verdict.silent_sinks, member.sink))
      known_index = std::min(known_index, reports_.get_row(member.sink).report.release.index);
  }
  if (clock_.get_estimate() == nullptr) return kDistantFuture;
  auto time = kDistantFuture;
  for (const auto& undecided : state_machine_.get_state().undecided) {
    if (undecided.index <= known_index) continue;
    time = std::min(time, clock_.get_estimate()->to_local_time(
                              context_.rig.get_cutoff(undecided.assigned_frame)));
  }
  return time;
}

// Each round stops releases for several round trips, so it waits while it can.
bool ReleaseCoordinator::is_round_change_due(const RoundInputs& inputs) {
  const auto change = find_round_change(inputs);
  if (std::exchange(round_change_, change) != change) round_change_time_ = context_.now;
  switch (change) {
    case RoundChange::kNone:
      return false;
    case RoundChange::kAdmission:
      return context_.check_deadline(round_change_time_ + kMaxAdmissionDelay) ||
             find_next_cutoff(inputs) > context_.now + context_.rig.frame_rate.get_period();
    case RoundChange::kSuspicion:
      // The same silence has probably ended the previous round, so cues are late already.
      return miss_count_ > 0 ||
             context_.check_deadline(
                 std::min(round_change_time_ + kMaxExclusionDelay, find_next_cutoff(inputs)));
    case RoundChange::kClosed:
      count_miss();
      break;
    case RoundChange::kRequired:
      break;
  }
  return true;
}

void ReleaseCoordinator::manage_sink_round(const SinkEvidence& evidence) {
  if (is_round_open() && is_round_change_due(get_round_inputs(evidence))) start_round();
  if (is_round_open()) return;
  const auto inputs = get_round_inputs(evidence);
  const auto seal = find_seal_result(inputs);
  const auto& log = store_.get_log();
  if (!seal || !log.contains(seal->release)) return;
  auto round = plan_round({get_term(), log.get_last_index() + 1}, inputs);
  const bool starts_era = round.era == round.position;
  if (round.members.empty() || (!starts_era && !is_clock_current())) return;
  round.release = seal->release;
  round.kept = find_kept_position(*seal, inputs);
  observe_release(round.release.index);
  release_index_ = round.kept.index;
  for (const auto sink : context_.rig.list_sinks()) {
    const auto* member = round.find_member(sink);
    if (member != nullptr && member->joined_round == round.position) {
      context_.record_event("sink_admitted");
    } else if (member == nullptr && inputs.previous.find_member(sink) != nullptr) {
      context_.record_event("sink_excluded");
      // This round removes the cause of the misses. Under overload it would not.
      if (context_.now - reports_.get_row(sink).time > kMinFailureDuration) miss_count_ = 0;
    }
  }
  dark_surfaces_ = reports_.find_dark_surfaces(round);
  // Nobody has the time before an era starts, so the next round moves the late requests.
  auto reschedule = starts_era ? Reschedule{release_index_} : make_pair_reschedule();
  reschedule.is_release_unknown = seal->release_limit.has_value();
  reschedule.sinks = std::move(round);
  append_reschedule(std::move(reschedule));
}

Reschedule ReleaseCoordinator::make_pair_reschedule() const {
  auto inputs = get_stamp_inputs_();
  // The members hold only after the commit of the round, so this extends the budget by 3 hops.
  inputs.sink_load.cutoff_advance += context_.round_trip * 3 / 4;
  // A failed sink causes up to two misses. Those cues still run within 90 ms without a backoff.
  return make_reschedule(release_index_, miss_count_ - 1, inputs);
}

LogPosition ReleaseCoordinator::find_kept_position(const SealResult& seal,
                                                   const RoundInputs& inputs) const {
  const auto& log = store_.get_log();
  const auto& previous = inputs.previous;
  // The log's own rounds are in `release_index_`.
  const auto kept =
      log.get_position(std::max({release_index_, seal.release.index,
                                 log.contains(previous.kept) ? previous.kept.index : LogIndex()}));
  if (!seal.release_limit) return kept;
  auto limit = std::min(*seal.release_limit, offered_index_);
  for (const auto sink : context_.rig.list_sinks()) {
    // A tick of an earlier round says nothing about the releases of this one.
    const auto& report = reports_.get_row(sink).report;
    if (report.presented_release >= previous.position)
      limit = std::min(limit, find_release_limit(report));
  }
  while (!previous.members.empty() && limit > kept.index &&
         log.get_position(limit).term > previous.position.term)
    limit = limit - 1;
  return limit > kept.index ? log.find_last_timed(kept.index, limit).value_or(kept) : kept;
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
  round_change_ = RoundChange::kNone;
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

void ReleaseCoordinator::open_sole_round(const ReleaseReport& report) {
  if (report.is_release_unknown) {
    const auto limit = find_release_limit(report);
    if (const auto kept = store_.get_log().find_last_timed(release_index_, limit))
      release_index_ = kept->index;
  }
  auto reschedule = make_reschedule(release_index_, miss_count_, get_stamp_inputs_());
  reschedule.is_release_unknown = report.is_release_unknown;
  request_.sink_incarnation = report.sink_incarnation;
  append_reschedule(std::move(reschedule));
}

void ReleaseCoordinator::append_reschedule(Reschedule reschedule) {
  if (!reschedule.refused_entries.empty()) context_.record_event("reschedule_refused_requests");
  request_.reschedule_index = append_operation(store_, state_machine_, std::move(reschedule));
}

void ReleaseCoordinator::append_outcome(Outcome outcome) {
  const auto& state = state_machine_.get_state();
  if (state.undecided.empty() || outcome.last_index <= state.decided_index) return;
  std::erase_if(outcome.unconfirmed_cues,
                [&](const UnconfirmedCue& cue) { return cue.index <= state.decided_index; });
  for (const auto index : state.unconfirmed_cancels) {
    if (index <= outcome.last_index)
      outcome.unconfirmed_cues.push_back({index, context_.rig.get_addressable_surfaces()});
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
  const auto returning = state.out_of_service - dark_surfaces_ - state.disabled_by_operator -
                         state.absent_surfaces - state.joining_surfaces;
  // While a surface is being added, a sink may have an id that this voter lacks.
  for (const auto surface : ((leaving | returning) & context_.rig.get_all_surfaces()).to_vector()) {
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
  if (!earliest_frame || clock_.get_estimate() == nullptr) return;
  const auto cutoff = clock_.get_estimate()->to_local_time(
      context_.rig.get_cutoff(*earliest_frame) - sink_load_.cutoff_advance);
  // An arbiter reports a miss by itself, and its last proposal has yet to be latched.
  const auto report_delay =
      std::max(kMinReportDelay, context_.round_trip) * (context_.rig.has_sink_pairs() ? 2 : 1);
  if (context_.check_deadline(cutoff + report_delay)) {
    count_miss();
    start_round();
  }
}

}  // namespace cuelock
