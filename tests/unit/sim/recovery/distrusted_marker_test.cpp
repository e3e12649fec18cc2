// Voters whose cluster file has changed while they were stopped, by an edit or by a move and
// return.

#include "consensus/voter_store.h"
#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

/// The parameter is the number of voters.
class DistrustedMarkerTest : public Scenario, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    start_cluster(make_rig(GetParam(), 1));
    run_cue();
    const auto minority_end = voters_.begin() + (std::ssize(voters_) / 2);
    minority_.assign(voters_.begin(), minority_end);
    majority_.assign(minority_end, voters_.end());
  }

  void run_cue() {
    EXPECT_THAT(send_request(make_cue()), is_acknowledged());
    advance_time(200ms);
  }

  void edit_cluster_file(const NodeList& voters) {
    kill_nodes(voters);
    for (const auto voter : voters) VoterStore::distrust_marker(get_disk(voter));
  }

  /// Readmits `voters` on other hosts and runs a cue. Ends with every voter stopped, and with
  /// `voters` on their former hosts.
  void move_and_return(const NodeList& voters, const NodeList& lagging_voters) {
    std::map<NodeId, std::pair<std::optional<Marker>, MemorySegments>> old_hosts;
    for (const auto voter : voters) {
      kill_nodes({voter});
      old_hosts[voter] = {get_disk(voter).read_marker(), get_disk(voter).read_log()};
      get_disk(voter).write_marker(std::nullopt);
      start_nodes({voter});
      advance_time(kRecoveryTimeout);
    }
    kill_nodes(lagging_voters);
    advance_time(kRecoveryTimeout);
    run_cue();
    kill_nodes(voters_);
    for (const auto& [voter, state] : old_hosts) {
      get_disk(voter).replace_content(state.second);
      get_disk(voter).write_marker(state.first);
    }
    edit_cluster_file(voters);
  }

  void expect_quorum() {
    advance_time(kRecoveryTimeout);
    ASSERT_TRUE(cluster_->find_leader());
    EXPECT_EQ(get_generation(), 0);
    run_cue();
  }

  void expect_no_election(NodeId moved_voter) {
    advance_time(2s);
    EXPECT_FALSE(cluster_->find_leader());
    EXPECT_EQ(get_status(moved_voter).recovery_state, RecoveryState::kUnverified);
  }

  NodeList minority_;
  NodeList majority_;
};

INSTANTIATE_TEST_SUITE_P(Voters, DistrustedMarkerTest, testing::Values(3, 5));

TEST_P(DistrustedMarkerTest, EditKeepsTheQuorum) {
  kill_nodes(minority_);
  for (const auto outage : {0ms, 500ms}) {
    for (const auto voter : majority_) {
      edit_cluster_file({voter});
      advance_time(outage);
      start_nodes({voter});
      expect_quorum();
    }
  }
}

TEST_P(DistrustedMarkerTest, EditedVoterThatMissedAnElectionRestoresTheQuorum) {
  const auto voter = get_leader();
  edit_cluster_file({voter});
  expect_quorum();
  auto dead_voters = exclude_nodes(voters_, {voter});
  dead_voters.resize(minority_.size());
  kill_nodes(dead_voters);
  start_nodes({voter});
  expect_quorum();
}

TEST_P(DistrustedMarkerTest, EditNeedsNoSink) {
  kill_nodes(minority_);
  kill_nodes({sink_});
  edit_cluster_file({majority_[0]});
  start_nodes(majority_);
  advance_time(kRecoveryTimeout);
  EXPECT_TRUE(cluster_->find_leader());
}

TEST_P(DistrustedMarkerTest, EditOfTheStoppedRigKeepsTheQuorum) {
  for (const bool has_sink_rebooted : {false, true}) {
    kill_nodes(nodes_);
    if (has_sink_rebooted) cut_power({sink_});
    edit_cluster_file(voters_);
    start_nodes(exclude_nodes(nodes_, minority_));
    expect_quorum();
  }
}

TEST_P(DistrustedMarkerTest, RestartBeforeTheConfirmationKeepsTheQuorum) {
  edit_cluster_file(voters_);
  start_nodes({majority_[0]});
  advance_time(2s);
  kill_nodes({majority_[0]});
  start_nodes(majority_);
  expect_quorum();
}

TEST_P(DistrustedMarkerTest, MovedVoterAndLaggingVotersElectNoLeader) {
  const auto moved_voter = majority_[0];
  move_and_return({moved_voter}, exclude_nodes(majority_, {moved_voter}));
  start_nodes(majority_);
  expect_no_election(moved_voter);
  start_nodes(voters_);
  expect_quorum();
  EXPECT_EQ(presented_record_.cue_sequence, 3);
}

TEST_P(DistrustedMarkerTest, MovedVotersDoNotConfirmEachOther) {
  move_and_return(majority_, {});
  kill_nodes({sink_});
  start_nodes(majority_);
  expect_no_election(majority_[0]);
  start_nodes({sink_});
  expect_no_election(majority_[0]);
  kill_nodes(majority_);
  start_nodes(majority_);
  expect_no_election(majority_[0]);
  start_nodes(voters_);
  expect_quorum();
  EXPECT_EQ(presented_record_.cue_sequence, 3);
}

}  // namespace
}  // namespace cuelock::sim
