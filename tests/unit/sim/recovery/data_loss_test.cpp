// More disks are lost than the fault model allows.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using DataLossTest = Scenario;

TEST_F(DataLossTest, ForcedLeaderAdoptsACueThatIsReleasedAfterItsElection) {
  start_cluster(make_rig(3, 1));
  const auto old_leader = get_leader();
  const auto followers = list_followers();
  auto& network = cluster_->get_network();
  network.add_fault({old_leader}, {sink_}, {.clogged = true, .filter = is_message<ReleaseRequest>},
                    2s);
  drop_messages(followers, {sink_}, is_message<ReleaseRequest>, 3s);
  kill_nodes({followers[1]});
  const auto cue = make_scheduled_cue(300);
  cluster_->submit_request(old_leader, cue);
  advance_time(20ms);
  const auto cue_index = get_status(old_leader).last_index;

  kill_nodes({old_leader, followers[0]});
  get_disk(followers[0]).replace_content({});
  simulation_->get_consensus_checker().forget_commits();
  start_nodes(followers);
  for (const auto voter : followers) cluster_->get_host(voter).force_recovery();
  advance_time(1s);
  ASSERT_GT(get_generation(), 0);
  ASSERT_LT(get_status(sink_).release_index, cue_index);

  const auto& event_counts = simulation_->get_coverage().event_counts;
  advance_until([&] { return event_counts.contains("leader_lacks_release"); }, 3s);
  simulation_->get_consensus_checker().forget_commits();
  advance_time(3s);
  const auto reply = send_request(cue);
  EXPECT_THAT(reply, is_on_time());
  EXPECT_EQ(reply.log_index, cue_index);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
  EXPECT_EQ(blank_count_, 0);
}

/// An acknowledged cue is lost, so the history cannot be verified. Progress is still required.
class LostCueTest : public Scenario {
 protected:
  void TearDown() override { simulation_->heal_and_check_progress(); }
};

TEST_F(LostCueTest, RunningPlayersFollowTheLogAfterEveryDiskIsRestoredFromABackup) {
  start_cluster(make_rig(3, 1));
  ASSERT_THAT(send_request(make_cue()), is_on_time());
  advance_time(100ms);
  const auto backup_record = presented_record_;
  const auto stateful_nodes = exclude_nodes(nodes_, players_);
  std::map<NodeId, MemorySegments> backups;
  for (const auto node : stateful_nodes) backups[node] = get_disk(node).read_log();
  ASSERT_THAT(send_request(make_cue()), is_on_time());
  advance_time(100ms);
  ASSERT_EQ(presented_record_.cue_sequence, 2);

  cut_power(stateful_nodes);
  for (const auto& [node, backup] : backups) get_disk(node).replace_content(backup);
  simulation_->get_consensus_checker().forget_commits();
  start_nodes(stateful_nodes);
  advance_time(kRecoveryTimeout);
  EXPECT_TRUE(simulation_->get_coverage().event_counts.contains("released_entries_replaced"));
  EXPECT_EQ(presented_record_.show_frame, last_tick_);
  EXPECT_EQ(presented_record_.history_hash, backup_record.history_hash);
}

/// The parameter tells whether the players, and with them their projections, survive.
class LostReleaseTest : public LostCueTest, public testing::WithParamInterface<bool> {
 protected:
  /// Afterwards only the sink's marker has the release, and no voter runs.
  void lose_release(const NodeList& old_disk_voters) {
    const auto backup = get_disk(voters_[0]).read_log();
    ASSERT_THAT(send_request(make_cue()), is_on_time());
    advance_time(100ms);
    cut_power(voters_);
    kill_nodes(GetParam() ? NodeList{sink_} : nodes_);
    for (const auto voter : old_disk_voters) get_disk(voter).replace_content(backup);
    get_disk(sink_).replace_content({});
    simulation_->get_consensus_checker().forget_commits();
    start_nodes(exclude_nodes(nodes_, voters_));
  }

  [[nodiscard]] bool is_release_discarded() {
    return simulation_->get_coverage().event_counts.contains("lost_release_discarded");
  }
};

INSTANTIATE_TEST_SUITE_P(PlayersSurvive, LostReleaseTest, testing::Bool());

TEST_P(LostReleaseTest, BlocksElectionsUntilRecoveryIsForced) {
  start_cluster(make_rig(1, 2));
  lose_release(voters_);
  start_nodes(voters_);
  // These are normal sync times. The fault only suspends the check that a leader exists.
  get_disk(voters_[0]).delay_syncs(100us, 2ms, 5s);
  advance_time(5s);
  EXPECT_EQ(get_status(sink_).presenting, GetParam());
  EXPECT_EQ(presented_record_.show_frame, last_tick_);
  EXPECT_FALSE(cluster_->find_leader());

  cluster_->permit_lost_release();
  cluster_->get_host(voters_[0]).force_recovery();
  advance_time(kRecoveryTimeout);
  EXPECT_TRUE(get_status(voters_[0]).ready);
  EXPECT_EQ(presented_record_.show_frame, last_tick_);
  EXPECT_EQ(presented_record_.cue_sequence, 0);
}

TEST_P(LostReleaseTest, BlocksElectionsUntilTheRigIsRebooted) {
  start_cluster(make_rig(1, 2));
  lose_release(voters_);
  start_nodes(voters_);
  advance_time(900ms);
  EXPECT_EQ(presented_record_.show_frame, last_tick_);
  EXPECT_FALSE(cluster_->find_leader());

  cut_power(nodes_);
  start_nodes(nodes_);
  advance_time(kRecoveryTimeout);
  EXPECT_EQ(presented_record_.cue_sequence, 0);
}

TEST_P(LostReleaseTest, IsKeptWithoutAMajorityAndWhileAVoterHasIt) {
  start_cluster(make_rig(3, 2));
  lose_release({voters_[0], voters_[1]});
  start_nodes({voters_[0]});
  cluster_->get_host(voters_[0]).force_recovery();
  advance_time(2s);
  start_nodes(voters_);
  advance_time(2s);
  EXPECT_FALSE(is_release_discarded());
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

TEST_F(DataLossTest, TwoForcedElectionsThatShareALostDiskUseDifferentTerms) {
  start_cluster(make_rig(3, 1));
  cut_power(voters_);
  std::set<Term> terms;
  for (const auto voter : {voters_[0], voters_[2]}) {
    const NodeList electors{voter, voters_[1]};
    get_disk(voters_[1]).replace_content({});
    simulation_->get_consensus_checker().forget_commits();
    drop_messages(voters_, exclude_nodes(nodes_, voters_), is_message<FeedUpdate>, 1s);
    drop_messages(voters_, {sink_}, is_message<ReleaseRequest>, 1s);
    start_nodes(electors);
    cluster_->get_host(voter).force_recovery();
    advance_time(900ms);
    terms.insert(get_status(get_leader()).term);
    cut_power(electors);
  }
  EXPECT_EQ(terms.size(), 2);
  simulation_->get_consensus_checker().forget_commits();
}

}  // namespace
}  // namespace cuelock::sim
