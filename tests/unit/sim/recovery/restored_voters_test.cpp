// The voters and the sink are restored from backups, and forget the terms since then.

#include <set>

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class RestoredVotersTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 1)); }
  /// The log goes back, so the history cannot be verified.
  void TearDown() override {}

  Term elect_leader() {
    start_nodes(exclude_nodes(nodes_, players_));
    advance_until([&] { return cluster_->find_leader().has_value(); }, kRecoveryTimeout);
    return get_status(get_leader()).term;
  }
};

TEST_F(RestoredVotersTest, ColdElectionDoesNotReuseAForgottenTerm) {
  cut_power(nodes_);
  std::map<NodeId, MemorySegments> backups;
  for (const auto node : nodes_) backups[node] = get_disk(node).read_log();
  std::set<Term> forgotten_terms;
  for (int restore_count = 0; restore_count < 10; ++restore_count) {
    EXPECT_TRUE(forgotten_terms.insert(elect_leader()).second);
    cut_power(nodes_);
    advance_time(1s);
    for (const auto& [node, backup] : backups) get_disk(node).replace_content(backup);
    simulation_->get_consensus_checker().forget_commits();
  }
}

}  // namespace
}  // namespace cuelock::sim
