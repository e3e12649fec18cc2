#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// Compares each vote and each AppendReply with the sender's synced disk. A false claim breaks a
/// promise only after several more faults, which few seeds would draw.
class DurabilityChecker final : public Observer {
 public:
  explicit DurabilityChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;

 private:
  struct Acknowledgement {
    LogPosition position;
    /// How often the voter's disk had been replaced by then.
    std::size_t replacement_count = 0;
  };

  void check_recovery_state(NodeId voter, RecoveryState recovery_state);
  void check_vote(NodeId voter, Term term, Incarnation candidate);
  void record_append_request(NodeId leader, const AppendRequest& request);
  void check_append_reply(NodeId follower, const AppendReply& reply);

  Cluster& cluster_;
  /// By disk, number of times that its content was replaced, and term.
  std::map<std::tuple<const SimulatedDisk*, std::size_t, Term>, Incarnation> votes_;
  /// By the leader's term, then by index: the term of each entry that it has named, or 0.
  std::map<Term, std::vector<Term>> entry_terms_;
  /// The last one of each voter's host.
  std::map<const SimulatedDisk*, Acknowledgement> acknowledgements_;
};

}  // namespace cuelock::sim
