#include "sink/leader_link.h"

#include <tuple>

namespace cuelock {
namespace {

constexpr Duration kRouteTimeout = 50ms;
constexpr Duration kLeaderTimeout = 200ms;

}  // namespace

LeaderLink::LeaderLink(NodeContext& context) : context_(context) {
  delivery_times_.fill(kDistantPast);
}

void LeaderLink::receive_request(NodeId sender, const ReleaseRequest& request) {
  delivery_times_.at(sender.value) = context_.now;
  report_due_ = true;
  if (std::tie(request.round, request.sequence) < std::tie(request_.round, request_.sequence))
    return;
  request_ = request;
  request_time_ = context_.now;
}

void LeaderLink::send_report(ReleaseReport report) {
  report.sequence = sent_report_.sequence;
  if (!report_due_ && report == sent_report_) return;
  ++report.sequence;
  sent_report_ = report;
  if (std::exchange(report_due_, false)) report.request_sequence = request_.sequence;
  for (NodeId voter; voter.value < context_.rig.voter_count; ++voter) {
    if (context_.now - delivery_times_.at(voter.value) < kRouteTimeout)
      context_.send_message(voter, report);
  }
}

bool LeaderLink::is_leader_reachable() const {
  return context_.now - request_time_ < kLeaderTimeout;
}

}  // namespace cuelock
