#include "sequencer/sink_link.h"

namespace cuelock {
namespace {

constexpr Duration kRetransmitInterval = 3ms;
constexpr Duration kIdleInterval = 20ms;
constexpr Duration kRelayDelay = 8ms;

}  // namespace

void SinkLink::send_request(ReleaseRequest request, bool awaiting_report) {
  request.sequence = sent_request_.sequence;
  if (request != sent_request_) next_send_time_ = context_.now;
  const auto interval = awaiting_report ? kRetransmitInterval : kIdleInterval;
  if (!context_.check_interval(next_send_time_, interval)) return;
  ++request.sequence;
  sent_request_ = request;
  unanswered_since_ = std::min(unanswered_since_, context_.now);

  std::vector<NodeId> destinations{context_.rig.get_sink()};
  if (context_.now - unanswered_since_ >= kRelayDelay) {
    if (!std::exchange(relaying_, true)) context_.record_event("release_relayed");
    for (const auto voter : context_.rig.list_nodes(Role::kVoter)) {
      if (voter != context_.id) destinations.push_back(voter);
    }
  }
  context_.multicast_message(destinations, request);
}

void SinkLink::observe_report(NodeId sender) {
  if (!context_.rig.is_sink(sender)) return;
  unanswered_since_ = kDistantFuture;
  relaying_ = false;
}

}  // namespace cuelock
