#include "sink/release_arbiter.h"

namespace cuelock {

ReleaseArbiter::ReleaseArbiter(NodeContext& context, SinkLog& log, ReferenceClock& clock,
                               Presenter& presenter, TickRecorder& recorder)
    : context_(context), log_(log), clock_(clock), presenter_(presenter), recorder_(recorder) {
  if (log.is_paired)
    member_.emplace(context, log, [this](LogPosition position) { release_entries(position); });
}

void ReleaseArbiter::receive_request(NodeId sender, const ReleaseRequest& request) {
  context_.rig.require_surface_count(request.required_surface_count);
  const auto previous_request = leader_link_.get_request();
  leader_link_.receive_request(sender, request);
  log_.limit = leader_link_.get_request().limit;
  if (leader_link_.get_request() != previous_request)
    log_.confirmations.observe_decision(request.round.term, request.decided_index);
  log_.feed.get_fetcher().announce_position(sender, request.limit);
  if (!member_) return;
  if (request.sink_round) {
    member_->adopt_round(*request.sink_round);
    log_.feed.get_fetcher().announce_position(sender, request.sink_round->position);
  }
  // A delayed seal of a former leader would only cost a round.
  if (request.sealed_round && request.round == leader_link_.get_request().round)
    member_->seal_round(*request.sealed_round);
}

void ReleaseArbiter::receive_update(NodeId origin, const MemberUpdate& update) {
  if (!member_) return;
  member_->receive_update(origin, update);
  // The leader's entries may not reach this sink.
  if (update.is_repeat)
    log_.feed.get_fetcher().announce_position(update.sender,
                                              std::max(update.state.held, update.state.release));
}

bool ReleaseArbiter::has_asserted_epoch() const {
  return member_->is_member() && clock_.is_locked() &&
         asserted_epoch_ == context_.sink_round.epochs.at(context_.rig.get_pair(context_.id));
}

void ReleaseArbiter::update_membership(bool has_registers) {
  if (!member_) return;
  const auto& round = context_.sink_round;
  if (member_->is_member() && clock_.is_locked() && !has_asserted_epoch()) {
    log_.store.write_member_marker();
    asserted_epoch_ = round.epochs.at(context_.rig.get_pair(context_.id));
    recorder_.record_assertion({asserted_epoch_, presenter_.get_frame_at(context_.now) + 1});
  }
  // Before the rig's first release, a player that has missed its feed renders nothing.
  const auto release = log_.store.get_release();
  log_.may_present = has_asserted_epoch() && has_registers && log_.has_current_release() &&
                     release >= round.kept && release != LogPosition() && !member_->is_superseded();
  if (!log_.may_present) presenter_.stop_presentation();
}

std::optional<ReleaseDecision> ReleaseArbiter::poll() {
  feed_monitor_.poll();
  const auto decision = member_ ? release_as_member() : release_alone();
  report_to_leader();
  return decision;
}

ShowTime ReleaseArbiter::get_cutoff_time() const {
  return clock_.to_show_time(context_.now) + presenter_.get_load().cutoff_advance;
}

std::optional<ReleaseDecision> ReleaseArbiter::release_as_member() {
  const auto& request = leader_link_.get_request();
  std::optional<ReleaseDecision> decision;
  if (has_asserted_epoch()) {
    member_->hold_entries(
        std::max(presenter_.get_open_tick(),
                 context_.rig.get_first_open_frame(clock_.to_show_time(context_.now))));
    decision = member_->awaits_surfaces() ? ask_surfaces() : ReleaseDecision();
  }
  member_->arbitrate_round(request.limit,
                           decision ? std::optional(get_cutoff_time()) : std::nullopt);
  if (member_->take_era_permit()) clock_.permit_era_start();
  member_->flush(request.healthy_voters);
  return decision;
}

ReleaseDecision ReleaseArbiter::ask_surfaces() {
  const auto& request = leader_link_.get_request();
  const auto& marker = member_->get_marker();
  // The answer need not wait for the commit, which the arbiter checks.
  const ReleaseRequest held{.sink_incarnation = context_.incarnation,
                            .reschedule_index = marker.round.position.index,
                            .limit = marker.state.held,
                            .out_of_service = request.out_of_service};
  auto surfaces = presenter_.get_surface_inputs();
  surfaces.dark = surfaces.dark & request.dark_surfaces;
  auto decision =
      decide_release({context_.rig, context_.incarnation, get_cutoff_time(), held, log_.entries,
                      marker.state.release.index, member_->list_movable_requests(), surfaces});
  const auto permitted = decision.position.value_or(marker.state.release);
  if (decision.position) member_->permit_release(permitted.index);
  // The players get the entries later than this sink, so their holds are not due before the commit.
  return permitted >= request.limit ? ReleaseDecision() : decision;
}

ReleaseDecision ReleaseArbiter::release_alone() {
  const auto decision =
      decide_release({context_.rig, context_.incarnation, get_cutoff_time(),
                      leader_link_.get_request(), log_.entries, log_.store.get_release().index,
                      log_.timeline.get_unreleased(), presenter_.get_surface_inputs()});
  if (decision.position) release_entries(*decision.position);
  return decision;
}

void ReleaseArbiter::release_entries(LogPosition position) {
  // Another sink's release can arrive in the same step as its entries.
  if (member_) log_.follow_log();
  if (const auto unreleased = log_.timeline.get_unreleased();
      clock_.is_running() && !unreleased.empty() &&
      unreleased.front().key.index <= position.index) {
    release_margin_ =
        context_.rig.get_cutoff(unreleased.front().key.frame) - clock_.to_show_time(context_.now);
  }
  presenter_.prepare_release(position);
  const auto open_tick = presenter_.get_open_tick();
  log_.advance_release(position,
                       open_tick > ShowFrame() ? std::optional(open_tick - 1) : std::nullopt);
  // The next poll stores the entries, after the messages have left.
  context_.wake_at(context_.now);
}

MemberReport ReleaseArbiter::make_member_report() const {
  const auto& marker = member_->get_marker();
  const auto& state = marker.state;
  MemberReport report{
      .id = state.id,
      .round = marker.round.position,
      .promised_round = marker.promised_round,
      .can_hold = clock_.is_locked() && log_.has_current_release() && !feed_monitor_.is_lagging(),
      .needs_era = clock_.needs_era(),
      .has_started_era = marker.has_started_era,
      .asserted_epoch = asserted_epoch_,
      .has_waiting_player = clock_.has_waiting_player()};
  if (state.is_sealed) {
    report.is_sealed = true;
    report.proposal = state.proposal;
    report.held = state.held;
  }
  return report;
}

void ReleaseArbiter::report_to_leader() {
  const auto& request = leader_link_.get_request();
  const auto stored_index = log_.store.find_stored_release();
  const bool knows_results = log_.has_current_release() &&
                             log_.feed.get_partial_index() <=
                                 std::max(request.decided_index, log_.timeline.get_decided_index());
  ReleaseReport report{request.round,
                       context_.incarnation,
                       clock_.get_bound().era,
                       can_run_cues(),
                       log_.store.get_release(),
                       knows_results
                           ? log_.confirmations.get_outcome(request.decided_index, stored_index)
                           : Outcome(),
                       presenter_.get_dark_surfaces(),
                       !log_.store.get_marked_tick()};
  report.load = presenter_.get_load();
  report.clock_generation = clock_.get_bound().sink_generation;
  if (member_) {
    report.sink_index = context_.rig.get_sink_index(context_.id);
    report.member = make_member_report();
    const auto* named = context_.sink_round.find_member(context_.id);
    report.is_release_unknown = named != nullptr && !member_->is_member();
    if (!clock_.is_running()) report.dark_surfaces = {};
  }
  if (report.is_release_unknown) {
    report.presented_time = clock_.get_bound().presented_time;
    report.presented_release = clock_.get_bound().presented_release;
  }
  if (leader_link_.is_leader_reachable())
    log_.confirmations.observe_report(report.outcome.last_index);
  leader_link_.send_report(std::move(report));
}

}  // namespace cuelock
