#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class VoterRecoveryTest : public Scenario {
 protected:
  void acknowledge_cue() {
    cue_ = make_cue();
    reply_ = send_request(cue_);
    ASSERT_THAT(reply_, is_acknowledged());
  }

  void expect_no_leader() {
    advance_time(3s);
    EXPECT_EQ(cluster_->find_leader(), std::nullopt);
  }

  /// The cluster remembers the cue of `acknowledge_cue` and accepts a new one.
  void expect_recovery() {
    advance_time(kRecoveryTimeout);
    const auto reply = send_request(cue_);
    EXPECT_EQ(reply, reply_);
    EXPECT_THAT(send_request(make_cue()), is_on_time());
  }

  Request cue_;
  Reply reply_;
};

TEST_F(VoterRecoveryTest, LeaderWithSlowDiskHandsOver) {
  start_cluster();
  const auto slow_leader = get_leader();
  get_disk(slow_leader).delay_syncs(100ms, 100ms);
  for (int cue_index = 0; cue_index < 20; ++cue_index) {
    acknowledge_cue();
    advance_time(200ms);
  }
  EXPECT_NE(get_leader(), slow_leader);
  expect_recovery();
}

TEST_F(VoterRecoveryTest, LeaderWithFullDiskExits) {
  start_cluster();
  const auto failing_leader = get_leader();
  get_disk(failing_leader).fail_writes();
  EXPECT_THAT(send_request(make_cue(), list_followers().front()), is_acknowledged());
  EXPECT_FALSE(cluster_->get_host(failing_leader).is_running());
}

TEST_F(VoterRecoveryTest, ElectionSucceedsWhenEverySyncTakes100Ms) {
  start_cluster();
  for (const auto voter : voters_) get_disk(voter).delay_syncs(100ms, 100ms);
  kill_nodes({get_leader()});
  advance_time(2s);
  EXPECT_THAT(send_request(make_cue()), is_deferred());
}

TEST_F(VoterRecoveryTest, DelayedRepliesOfAnEndedProcessDelayNoCue) {
  start_cluster(make_rig(5, 1));
  const auto voter = list_followers().front();
  const auto ended_incarnation = cluster_->get_host(voter).get_incarnation();
  const auto old_reply = std::make_shared<const Message>(
      AppendReply{.term = get_status(voter).term, .recovery_state = RecoveryState::kAdmitted});
  kill_nodes({voter});
  start_nodes({voter});
  advance_time(2 * kRecoveryTimeout);

  std::vector<const Attempt*> attempts;
  for (int step = 0; step < 2000; ++step) {
    if (step % 10 == 0) attempts.push_back(&cluster_->submit_request(get_leader(), make_cue()));
    cluster_->get_host(get_leader())
        .enqueue_message(cluster_->get_time(), voter, ended_incarnation, old_reply,
                         Delivery::kUrgent);
    advance_time(100us);
  }
  for (const auto* attempt : attempts) EXPECT_THAT(wait_for_reply(*attempt), is_on_time());

  // The running process counts again.
  kill_nodes({list_followers()[1], list_followers()[2]});
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(VoterRecoveryTest, EmptyVoterIsReadmittedAndThenCounts) {
  start_cluster(make_rig(3, 1));
  acknowledge_cue();
  const auto voter = list_followers().front();
  kill_nodes({voter});
  get_disk(voter).replace_content({});
  start_nodes({voter});
  EXPECT_EQ(get_status(voter).recovery_state, RecoveryState::kEmpty);
  advance_until([&] { return get_status(voter).recovery_state == RecoveryState::kAdmitted; },
                100ms);

  kill_nodes({get_leader()});
  expect_recovery();
}

TEST_F(VoterRecoveryTest, OldOrEmptyVoterFormsNoMajorityWithALaggingOne) {
  start_cluster(make_rig(3, 1));
  for (const bool is_empty : {false, true}) {
    const auto leader = get_leader();
    const auto returning = list_followers()[0];
    const auto lagging = list_followers()[1];
    const auto backup = is_empty ? MemorySegments() : get_disk(returning).read_log();
    isolate_nodes({lagging});
    acknowledge_cue();

    kill_nodes({leader, returning});
    get_disk(returning).replace_content(backup);
    start_nodes({returning});
    cluster_->get_network().clear_faults();
    expect_no_leader();
    start_nodes({leader});
    expect_recovery();
  }
}

TEST_F(VoterRecoveryTest, PowerLossOnAllVotersNeedsAColdElectionOfFour) {
  start_cluster();
  acknowledge_cue();
  cluster_->submit_request(get_leader(), make_cue());
  advance_time(600us);  // The writes of that cue are in progress.
  cut_power(voters_);
  start_nodes({voters_[0], voters_[1], voters_[2]});
  expect_no_leader();
  start_nodes({voters_[3]});
  expect_recovery();
  EXPECT_EQ(get_generation(), 0);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(VoterRecoveryTest, ColdElectionToleratesOneRolledBackDiskAndAnEmptySink) {
  start_cluster();
  const auto leader = get_leader();
  const auto followers = list_followers();
  const auto backup = get_disk(followers[0]).read_log();
  isolate_nodes({followers[1], followers[2]});
  acknowledge_cue();

  cut_power(nodes_);
  get_disk(followers[0]).replace_content(backup);
  get_disk(sink_).replace_content({});
  cluster_->get_network().clear_faults();
  start_nodes(exclude_nodes(nodes_, {leader}));
  expect_recovery();
}

TEST_F(VoterRecoveryTest, TwoEmptyDisksAfterPowerLossNeedAUnanimousElection) {
  start_cluster();
  acknowledge_cue();
  cut_power(voters_);
  get_disk(voters_[0]).replace_content({});
  get_disk(voters_[1]).replace_content({});
  start_nodes(exclude_nodes(voters_, {voters_[4]}));
  expect_no_leader();
  start_nodes(voters_);
  expect_recovery();
  EXPECT_GT(get_generation(), 0);
}

TEST_F(VoterRecoveryTest, VotersThatAllLostTheirDisksCopyTheLogFromTheSink) {
  start_cluster();
  acknowledge_cue();
  cut_power(voters_);
  for (const auto voter : voters_) get_disk(voter).replace_content({});
  simulation_->get_consensus_checker().forget_commits();
  start_nodes(voters_);
  expect_recovery();
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(VoterRecoveryTest, ForcedRecoveryReplacesCommittedEntriesButKeepsReleasedCues) {
  start_cluster(make_rig(3, 1));
  const auto old_leader = get_leader();
  const auto followers = list_followers();
  kill_nodes({followers[1]});
  acknowledge_cue();

  isolate_nodes({old_leader});
  kill_nodes({followers[0]});
  get_disk(followers[0]).replace_content({});
  start_nodes(followers);
  expect_no_leader();
  simulation_->get_consensus_checker().forget_commits();
  for (const auto voter : followers) cluster_->get_host(voter).force_recovery();
  expect_recovery();

  cluster_->clear_faults();
  advance_time(kRecoveryTimeout);
  EXPECT_TRUE(simulation_->get_coverage().event_counts.contains("committed_entries_replaced"));
  EXPECT_EQ(send_request(cue_, old_leader), reply_);
}

TEST_F(VoterRecoveryTest, OperatorForcesRecoveryWithABareMajority) {
  start_cluster();
  acknowledge_cue();
  cut_power(voters_);
  start_nodes({voters_[2], voters_[3], voters_[4]});
  expect_no_leader();
  EXPECT_THAT(send_request(make_cue(), voters_[2]), is_refused(RefusalReason::kRecovering));

  for (const auto voter : {voters_[2], voters_[3], voters_[4]}) {
    cluster_->get_host(voter).force_recovery();
  }
  expect_recovery();
  EXPECT_GT(get_generation(), 0);
}

}  // namespace
}  // namespace cuelock::sim
