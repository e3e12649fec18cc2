#include "voter/voter_relay.h"

#include "consensus/election_timer.h"
#include "model/relay_rule.h"

namespace cuelock {
namespace {

/// Less than kHeartbeatInterval, so that the heartbeat after a lost one is relayed.
constexpr Duration kMinDirectTimeout = 3ms;
constexpr Duration kRelayLifetime = 3 * kHeartbeatInterval;
/// A lost datagram or a stall also starts the relay, but is not worth a line in the log.
constexpr Duration kMinReportedOutage = 100ms;

}  // namespace

void VoterRelay::observe_direct_message(NodeId voter) {
  auto& link = links_.at(voter.value);
  link.unanswered_since = kDistantFuture;
  link.direct_time = context_.now;
  link.is_reported = false;
}

std::optional<Origin> VoterRelay::receive_message(const Origin& origin,
                                                  const RelayedMessage& message) {
  if (message.receiver != context_.id) {
    context_.send_message(message.receiver, message);
    return std::nullopt;
  }
  // The relay may not know yet that the sender's host has been replaced.
  if (context_.hosts.is_replaced(message.sender, message.sender_incarnation)) return std::nullopt;
  auto& link = links_.at(message.sender.value);
  if (link.unanswered_since < context_.now - kMinReportedOutage &&
      !std::exchange(link.is_reported, true))
    context_.record_event("follower_relayed");
  link.is_unheard = message.is_receiver_unheard;
  link.relay = origin.node;
  link.relay_time = context_.now;
  return Origin{message.sender, message.sender_incarnation, origin.arrival};
}

void VoterRelay::send_copies(std::size_t first_index, VoterSet healthy_voters,
                             Duration reply_timeout) {
  VoterSet silent_voters;
  const auto deadline = context_.now - std::max(reply_timeout, kMinDirectTimeout);
  for (NodeId voter; voter.value < links_.size(); ++voter) {
    const auto& link = links_[voter.value];
    silent_voters[voter.value] =
        link.unanswered_since < deadline || (link.is_unheard && is_relayed(voter));
  }
  for (auto index = first_index, end = context_.outbox.size(); index < end; ++index) {
    const auto receiver = context_.outbox[index].destination;
    if (receiver.value >= links_.size()) continue;
    // The outbox grows, but its messages do not move.
    const auto* message = context_.outbox[index].message.get();
    if (const auto* request = std::get_if<AppendRequest>(message)) {
      auto& unanswered_since = links_[receiver.value].unanswered_since;
      unanswered_since = std::min(unanswered_since, context_.now);
      if (silent_voters[receiver.value])
        relay_request(receiver, *request, healthy_voters & ~silent_voters);
    } else if (!is_relayed(receiver)) {
      continue;
    } else if (const auto* reply = std::get_if<AppendReply>(message)) {
      send_copy(links_[receiver.value].relay, receiver, *reply);
    } else if (const auto* requests = std::get_if<ForwardedRequests>(message)) {
      send_copy(links_[receiver.value].relay, receiver, *requests);
    }
  }
}

void VoterRelay::relay_request(NodeId follower, const AppendRequest& request, VoterSet relays) {
  auto& link = links_[follower.value];
  if (is_relayed(follower) && relays[link.relay.value])
    return send_copy(link.relay, follower, request);
  // A dead or stalled follower must not double the leader's datagrams.
  if (context_.now < link.next_heartbeat_time) return;
  link.next_heartbeat_time = context_.now + kMinDirectTimeout;
  const auto relay =
      choose_relay(context_.rig, relays, context_.id, follower, link.heartbeat_count++);
  if (!relay) return;
  auto heartbeat = request;
  heartbeat.slice.entries.clear();
  send_copy(*relay, follower, std::move(heartbeat));
}

bool VoterRelay::is_relayed(NodeId voter) const {
  return links_[voter.value].relay_time > context_.now - kRelayLifetime;
}

void VoterRelay::send_copy(NodeId relay, NodeId receiver, RelayedMessage::Content content) {
  const bool is_unheard = links_[receiver.value].direct_time < context_.now - kHeartbeatInterval;
  context_.send_message(relay, RelayedMessage{context_.id, context_.incarnation, receiver,
                                              std::move(content), is_unheard});
}

}  // namespace cuelock
