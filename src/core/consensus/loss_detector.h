#pragma once

#include <deque>
#include <vector>

#include "model/node.h"

namespace cuelock {

/// Finds the round trips that are lost on a leader's links to its followers.
///
/// A busy follower answers late, but answers everything. So a request counts as lost only once
/// that follower has answered a later one.
class LossDetector {
 public:
  explicit LossDetector(const NodeContext& context)
      : context_(context), links_(context.rig.voter_count) {}

  void observe_request(NodeId voter);
  void observe_reply(const Origin& origin, const AppendReply& reply);
  /// The requests of the previous step left no earlier than `min_departure`. A round trip takes at
  /// most `timeout`.
  void poll(LocalTime min_departure, Duration timeout);

  /// True if the links to two other racks are losing packets, which points to the leader's own.
  [[nodiscard]] bool is_own_rack_lossy() const;
  [[nodiscard]] VoterSet get_lossy_voters() const;

 private:
  struct PendingRequest {
    LocalTime sent_at;
    /// A request leaves at the end of its step. Unset until the next poll.
    LocalTime departure = kDistantFuture;
    /// The arrival of the first reply to a later request.
    LocalTime overtaken_at = kDistantFuture;
  };

  struct Link {
    std::deque<PendingRequest> requests;
    LocalTime loss_time = kDistantPast;
  };

  struct Loss {
    LocalTime departure;
    std::size_t rack = 0;
  };

  const NodeContext& context_;
  std::vector<Link> links_;
  /// The recent ones on links that leave this rack.
  std::vector<Loss> losses_;
  /// When each earlier one left `losses_`.
  std::deque<LocalTime> earlier_loss_times_;
};

}  // namespace cuelock
