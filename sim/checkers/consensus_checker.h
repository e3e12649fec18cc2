#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// Safety checks that need the contents of every disk and link at one instant. The verifier, which
/// sees only what is left after the show, cannot make them.
class ConsensusChecker final : public Observer {
 public:
  explicit ConsensusChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_request(const Attempt& attempt) override;
  void observe_reply(const Attempt& attempt) override;

  /// For a scenario that destroys more disks than the fault model allows, after which a new
  /// generation may replace committed entries that were not released.
  void forget_commits() { commit_position_ = {}; }

 private:
  struct Submissions {
    GlobalTime first_time;
    std::set<NodeId> voters;
  };

  void check_single_leader(NodeId sender, Term term);
  void check_append_request(const AppendRequest& request);
  void check_commit(Term leader_term, LogPosition position);
  void check_commit_advance(const AppendRequest& request);
  void check_durability(const Attempt& attempt) const;
  void check_majority_reachable(const Attempt& attempt) const;
  /// Follows `has_link` transitively from `voter`.
  [[nodiscard]] bool is_linked_to_majority(
      NodeId voter, const std::function<bool(NodeId, NodeId)>& has_link) const;
  [[nodiscard]] bool is_synced_on_majority(const std::function<bool(const Log&)>& has_entry) const;

  Cluster& cluster_;
  std::map<Term, Incarnation> leaders_;
  /// The last `commit_index` that the leader of each term sent.
  std::map<Term, LogIndex> commit_indexes_;
  /// The highest position that a leader has declared committed, and that leader's term.
  LogPosition commit_position_;
  Term commit_term_;
  /// By request_id.
  std::unordered_map<std::string, Submissions> submissions_;
};

}  // namespace cuelock::sim
