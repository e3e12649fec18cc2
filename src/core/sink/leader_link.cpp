#include "sink/leader_link.h"

#include <tuple>

namespace cuelock {
namespace {

constexpr Duration kRouteTimeout = 50ms;
constexpr Duration kLeaderTimeout = 200ms;
/// Under load, the answers to requests then carry most of the progress.
constexpr Duration kMinProgressInterval = 3ms;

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

bool LeaderLink::can_postpone(ReleaseReport report) {
  // The arbiter's reports tell the leader whether a cutoff was met.
  if (!report.member || context_.sink_round.arbiter == context_.id) return false;
  report.release = sent_report_.release;
  report.outcome = sent_report_.outcome;
  report.load = sent_report_.load;
  return report == sent_report_ && !context_.check_deadline(report_time_ + kMinProgressInterval);
}

void LeaderLink::send_report(ReleaseReport report) {
  report.sequence = sent_report_.sequence;
  if (!report_due_ && (report == sent_report_ || can_postpone(report))) return;
  report_time_ = context_.now;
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
