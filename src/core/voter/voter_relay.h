#pragma once

#include <optional>
#include <vector>

#include "model/node.h"

namespace cuelock {

/// Gives a leader and a follower a second route, through another voter, while their link is down.
///
/// The leader relays a heartbeat to a follower that does not answer. If only the relay brings an
/// answer, or the heartbeat, it relays its entries too, so a follower that is merely busy gets no
/// second copy of them. A follower uses the relay for as long as the leader does. The direct copy
/// is always sent.
class VoterRelay {
 public:
  explicit VoterRelay(NodeContext& context) : context_(context), links_(context.rig.voter_count) {}

  /// For each Raft message that arrives without a relay.
  void observe_direct_message(NodeId voter);
  /// Returns the origin of the content if it is for this voter, and otherwise passes it on.
  [[nodiscard]] std::optional<Origin> receive_message(const Origin& origin,
                                                      const RelayedMessage& message);
  /// Adds the relayed copies of the outbox from `first_index` on. A follower answers within
  /// `reply_timeout`.
  void send_copies(std::size_t first_index, VoterSet healthy_voters, Duration reply_timeout);
  /// Whether a message of `voter` has just come through a relay.
  [[nodiscard]] bool is_relayed(NodeId voter) const;

 private:
  struct Link {
    /// When this voter sent its first AppendRequest after the peer's last direct message.
    LocalTime unanswered_since = kDistantFuture;
    LocalTime direct_time = kDistantPast;
    /// The peer has said that it does not hear this voter directly.
    bool is_unheard = false;
    bool is_reported = false;
    /// The last voter that relayed a message from the peer, and when.
    NodeId relay;
    LocalTime relay_time = kDistantPast;
    std::size_t heartbeat_count = 0;
    LocalTime next_heartbeat_time = kDistantPast;
  };

  void relay_request(NodeId follower, const AppendRequest& request, VoterSet relays);
  void send_copy(NodeId relay, NodeId receiver, RelayedMessage::Content content);

  NodeContext& context_;
  std::vector<Link> links_;
};

}  // namespace cuelock
