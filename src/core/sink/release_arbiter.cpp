#include "sink/release_arbiter.h"

namespace cuelock {

void ReleaseArbiter::receive_request(NodeId sender, const ReleaseRequest& request) {
  const auto previous_request = leader_link_.get_request();
  leader_link_.receive_request(sender, request);
  log_.limit = leader_link_.get_request().limit;
  if (leader_link_.get_request() != previous_request)
    log_.confirmations.observe_decision(request.round.term, request.decided_index);
  log_.feed.get_fetcher().announce_position(sender, request.limit);
}

ReleaseDecision ReleaseArbiter::poll() {
  feed_monitor_.poll();
  const auto decision =
      decide_release({context_.rig, context_.incarnation,
                      clock_.to_show_time(context_.now) + presenter_.get_load().cutoff_advance,
                      leader_link_.get_request(), log_.entries, log_.store.get_release().index,
                      log_.timeline.get_unreleased(), presenter_.get_surface_inputs()});
  if (decision.position) release_entries(*decision.position);
  report_to_leader();
  return decision;
}

void ReleaseArbiter::release_entries(LogPosition position) {
  if (const auto unreleased = log_.timeline.get_unreleased();
      !unreleased.empty() && unreleased.front().key.index <= position.index) {
    release_margin_ =
        context_.rig.get_cutoff(unreleased.front().key.frame) - clock_.to_show_time(context_.now);
  }
  presenter_.prepare_release(position);
  log_.advance_release(position, presenter_.get_open_tick() - 1);
  // The next poll stores the entries, after the messages have left.
  context_.wake_at(context_.now);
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
  if (report.is_release_unknown) {
    report.presented_time = clock_.get_bound().presented_time;
    report.presented_release = clock_.get_bound().presented_release;
  }
  if (leader_link_.is_leader_reachable())
    log_.confirmations.observe_report(report.outcome.last_index);
  leader_link_.send_report(std::move(report));
}

}  // namespace cuelock
