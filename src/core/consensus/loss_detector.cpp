#include "consensus/loss_detector.h"

#include <algorithm>

namespace cuelock {
namespace {

/// A network that loses 0.1% of its packets rarely has this many losses within the window.
constexpr std::size_t kMinLossCount = 3;
constexpr Duration kLossWindow = 30ms;
constexpr Duration kLossyLinkDuration = 500ms;

}  // namespace

void LossDetector::observe_request(NodeId voter) {
  auto& requests = links_[voter.value].requests;
  if (requests.empty() || requests.back().sent_at != context_.now)
    requests.push_back({context_.now});
}

void LossDetector::observe_reply(const Origin& origin, const AppendReply& reply) {
  auto& link = links_.at(origin.node.value);
  if (reply.is_probe) link.probe_arrival = origin.arrival;
  if (!reply.request_sent_at) return;
  link.answered_sent_at = std::max(link.answered_sent_at, *reply.request_sent_at);
  std::erase_if(link.requests, [&](const PendingRequest& request) {
    return request.sent_at <= *reply.request_sent_at &&
           request.sent_at >= *reply.request_sent_at - reply.request_span;
  });
}

void LossDetector::poll(LocalTime min_departure, Duration timeout) {
  const auto& rig = context_.rig;
  const auto window_start = context_.now - kLossWindow;
  for (NodeId voter; voter.value < links_.size(); ++voter) {
    auto& link = links_[voter.value];
    auto& requests = link.requests;
    if (!requests.empty() && requests.back().departure == kDistantFuture)
      requests.back().departure = std::max(requests.back().sent_at, min_departure);
    for (; !requests.empty() && requests.front().departure + timeout < context_.now;
         requests.pop_front()) {
      const auto [sent_at, departure] = requests.front();
      if (departure < window_start) continue;
      if (sent_at > link.answered_sent_at && departure + timeout > link.probe_arrival) break;
      link.loss_time = context_.now;
      if (rig.get_rack(voter) != rig.get_rack(context_.id))
        losses_.push_back({departure, rig.get_rack(voter)});
    }
  }
  std::erase_if(losses_, [&](const Loss& loss) { return loss.departure < window_start; });
}

bool LossDetector::is_own_rack_lossy() const {
  return losses_.size() >= kMinLossCount && std::ranges::any_of(losses_, [&](const Loss& loss) {
           return loss.rack != losses_.front().rack;
         });
}

VoterSet LossDetector::get_lossy_voters() const {
  VoterSet voters;
  for (std::size_t voter = 0; voter < links_.size(); ++voter)
    voters[voter] = links_[voter].loss_time > context_.now - kLossyLinkDuration;
  return voters;
}

}  // namespace cuelock
