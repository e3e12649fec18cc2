#include "consensus/loss_detector.h"

#include <algorithm>

namespace cuelock {
namespace {

constexpr std::size_t kMinLossCount = 3;
constexpr Duration kLossWindow = 30ms;
/// The losses of this time before the window raise the threshold, so that steady loss stays below.
constexpr Duration kLossHistory = 2s;
constexpr std::size_t kEarlierLossesPerIncrement = 8;
constexpr Duration kReorderTolerance = 2ms;
constexpr Duration kLossyLinkDuration = 500ms;

}  // namespace

void LossDetector::observe_request(NodeId voter) {
  auto& requests = links_[voter.value].requests;
  if (requests.empty() || requests.back().sent_at != context_.now)
    requests.push_back({context_.now});
}

void LossDetector::observe_reply(const Origin& origin, const AppendReply& reply) {
  auto& link = links_.at(origin.node.value);
  if (!reply.request_sent_at) return;
  std::erase_if(link.requests, [&](const PendingRequest& request) {
    return request.sent_at <= *reply.request_sent_at &&
           request.sent_at >= *reply.request_sent_at - reply.request_span;
  });
  for (auto& request : link.requests) {
    if (request.sent_at > *reply.request_sent_at) break;
    request.overtaken_at = std::min(request.overtaken_at, origin.arrival);
  }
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
      const auto [sent_at, departure, overtaken_at] = requests.front();
      if (departure < window_start) continue;
      if (overtaken_at > context_.now - kReorderTolerance) break;
      link.loss_time = context_.now;
      if (rig.get_rack(voter) != rig.get_rack(context_.id))
        losses_.push_back({departure, rig.get_rack(voter)});
    }
  }
  const auto expired_count =
      std::erase_if(losses_, [&](const Loss& loss) { return loss.departure < window_start; });
  earlier_loss_times_.insert(earlier_loss_times_.end(), expired_count, context_.now);
  while (!earlier_loss_times_.empty() && earlier_loss_times_.front() < context_.now - kLossHistory)
    earlier_loss_times_.pop_front();
}

bool LossDetector::is_own_rack_lossy() const {
  const auto threshold =
      kMinLossCount +
      ((earlier_loss_times_.size() + kEarlierLossesPerIncrement - 1) / kEarlierLossesPerIncrement);
  return losses_.size() >= threshold && std::ranges::any_of(losses_, [&](const Loss& loss) {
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
