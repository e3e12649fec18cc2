#include "sink/leader_link.h"

#include <tuple>

namespace cuelock {
namespace {

constexpr Duration kRouteTimeout = 50ms;
constexpr Duration kLeaderTimeout = 200ms;

/// Increases with every change that the cue path depends on, so it orders reordered requests.
auto get_progress(const ReleaseRequest& request) {
  return std::tie(request.round, request.reschedule_index, request.limit, request.decided_index);
}

}  // namespace

LeaderLink::LeaderLink(NodeContext& context) : context_(context) {
  delivery_times_.fill(kDistantPast);
}

void LeaderLink::receive_request(NodeId sender, const ReleaseRequest& request) {
  delivery_times_.at(sender.value) = context_.now;
  report_due_ = true;
  if (get_progress(request) < get_progress(request_)) return;
  request_ = request;
  request_time_ = context_.now;
}

void LeaderLink::send_report(const ReleaseReport& report) {
  if (!std::exchange(report_due_, false) && report == sent_report_) return;
  sent_report_ = report;
  for (NodeId voter; voter.value < context_.rig.voter_count; ++voter) {
    if (context_.now - delivery_times_.at(voter.value) < kRouteTimeout)
      context_.send_message(voter, report);
  }
}

bool LeaderLink::is_leader_reachable() const {
  return context_.now - request_time_ < kLeaderTimeout;
}

}  // namespace cuelock
