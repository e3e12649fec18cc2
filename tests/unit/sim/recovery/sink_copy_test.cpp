// The sink's copy of the log as the last one, and a sink that has no source for its release.

#include <gtest/gtest-spi.h>

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class SinkCopyTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 1)); }
  /// The Outcome of a cue is lost with the voters' disks, so its retry may be `unconfirmed`.
  void TearDown() override {}

  void erase_disks(const NodeList& nodes) {
    kill_nodes(nodes);
    for (const auto node : nodes) get_disk(node).replace_content({});
    simulation_->get_consensus_checker().forget_commits();
  }
};

TEST_F(SinkCopyTest, AcknowledgedCueSurvivesEveryVotersDiskAndARestartOfTheSink) {
  for (int cue_count = 1; cue_count <= 10; ++cue_count) {
    get_disk(sink_).delay_syncs(1ms, 8ms, 100ms);
    ASSERT_THAT(send_request(make_cue()), is_acknowledged());
    kill_nodes(nodes_);
    erase_disks(voters_);
    start_nodes(nodes_);
    advance_time(kRecoveryTimeout);
    ASSERT_TRUE(get_status(voters_[0]).ready);
    ASSERT_EQ(presented_record_.cue_sequence, cue_count);
  }
}

TEST_F(SinkCopyTest, HungDiskOfTheSinkBlocksNoAcknowledgement) {
  get_disk(sink_).delay_syncs(5s, 5s, 2s);
  for (const auto max_delay : {30ms, 10ms}) {
    const auto start = cluster_->get_time();
    EXPECT_THAT(send_request(make_cue()), is_on_time());
    EXPECT_LT(cluster_->get_time() - start, max_delay);
    advance_time(1100ms);
  }
}

using KnownBugSinkCopyTest = SinkCopyTest;

TEST_F(KnownBugSinkCopyTest, AcknowledgedCueSurvivesEveryVotersDiskIfTheSinksDiskIsSlow) {
  auto& disk = get_disk(sink_);
  const auto previous_log = disk.read_log();
  disk.delay_syncs(5s, 5s, 100ms);
  const auto reply = send_request(make_cue());
  ASSERT_THAT(reply, is_acknowledged());
  const bool is_synced = disk.get_synced_log().log.get_last_index() >= reply.log_index;
  cut_power(nodes_);
  // A power loss keeps an unsynced write at random.
  if (!is_synced) disk.replace_content(previous_log);
  erase_disks(voters_);
  start_nodes(nodes_);
  advance_time(3s);
  ASSERT_EQ(presented_record_.show_frame, last_tick_);
  const std::string journal_path = "journal/bugs/sink-restart-loses-last-cues.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(presented_record_.cue_sequence, 1) << journal_path,
                          journal_path);
}

TEST_F(KnownBugSinkCopyTest, ServiceChangeSurvivesEveryVotersDiskAndARestartOfTheSink) {
  auto& disk = get_disk(sink_);
  const auto previous_log = disk.read_log();
  disk.delay_syncs(8ms, 8ms, 100ms);
  const auto reply = send_request(make_request(ServiceChange{kSurface0, false}));
  ASSERT_THAT(reply, is_acknowledged());
  const bool is_synced = disk.get_synced_log().log.get_last_index() >= reply.log_index;
  cut_power(nodes_);
  // A power loss keeps an unsynced write at random.
  if (!is_synced) disk.replace_content(previous_log);
  erase_disks(voters_);
  start_nodes(nodes_);
  advance_time(3s);
  const std::string journal_path = "journal/bugs/sink-restart-loses-last-cues.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_status(get_leader()).out_of_service.contains(kSurface0))
                              << journal_path,
                          journal_path);
}

class UnreadableSinkLogTest : public SinkCopyTest {
 protected:
  /// Every voter has lost the last cue, and the sink has failed to read its log after a reboot.
  void SetUp() override {
    SinkCopyTest::SetUp();
    const auto old_log = get_disk(voters_[0]).read_log();
    ASSERT_THAT(send_request(make_cue()), is_acknowledged());
    kill_nodes(nodes_);
    cut_power({sink_});
    erase_disks(voters_);
    get_disk(voters_[0]).replace_content(old_log);
    get_disk(sink_).fail_reads(0, 1ms);
    start_nodes(nodes_);
    advance_time(2s);
    ASSERT_FALSE(cluster_->find_leader());
  }
};

TEST_F(UnreadableSinkLogTest, ElectionWaitsForTheSinksLog) {
  kill_nodes({sink_});
  start_nodes({sink_});
  advance_time(kRecoveryTimeout);
  EXPECT_EQ(presented_record_.show_frame, last_tick_);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

TEST_F(UnreadableSinkLogTest, ForcedRecoveryDoesNotWait) {
  cluster_->get_host(voters_[0]).force_recovery();
  advance_time(kRecoveryTimeout);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

/// Only the sink's marker and the stopped nodes have the last release.
class UnavailableReleaseTest : public SinkCopyTest {
 protected:
  void SetUp() override {
    SinkCopyTest::SetUp();
    const auto standby = get_surface_status(kSurface0).standby.value();
    const auto old_log = get_disk(sink_).read_log();
    const auto release_index = get_status(sink_).release_index;
    drop_messages(voters_, {standby}, is_message<FeedUpdate>, 20ms);
    cluster_->submit_request(get_leader(), make_scheduled_cue(600));
    advance_until([&] { return get_status(sink_).release_index > release_index; }, 1s);
    kill_nodes(exclude_nodes(nodes_, {standby}));
    get_disk(sink_).replace_content(old_log);
  }
};

TEST_F(UnavailableReleaseTest, SinkPresentsOnlyOnceAVoterReturns) {
  start_nodes({sink_});
  advance_time(2 * kCatchUpTimeout);
  EXPECT_FALSE(get_status(sink_).presenting);
  start_nodes(voters_);
  advance_until([&] { return get_status(sink_).presenting; }, kCatchUpTimeout);
}

TEST_F(UnavailableReleaseTest, CheckerRequiresAPictureIfAVoterHasTheRelease) {
  drop_messages(voters_, exclude_nodes(nodes_, voters_), is_message<FeedUpdate>);
  start_nodes(voters_);
  start_nodes({sink_});
  EXPECT_THAT([&] { advance_time(2 * kCatchUpTimeout); },
              testing::ThrowsMessage<Violation>(testing::HasSubstr("presented nothing")));
}

using KnownBugForcedRecoveryTest = SinkCopyTest;

TEST_F(KnownBugForcedRecoveryTest, AcknowledgedCueSurvivesWithoutItsVoters) {
  const auto followers = list_followers();
  kill_nodes({followers[0]});
  ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  const auto leader = get_leader();
  cut_power(nodes_);
  erase_disks({followers[1], sink_});
  start_nodes(exclude_nodes(nodes_, {leader}));
  advance_time(kRecoveryTimeout);
  ASSERT_FALSE(cluster_->find_leader());
  for (const auto voter : followers) cluster_->get_host(voter).force_recovery();
  advance_time(2s);
  ASSERT_TRUE(get_status(get_leader()).ready);
  const std::string path = "journal/bugs/cues-lost-with-every-copy.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(presented_record_.cue_sequence, 1) << path, path);
}

}  // namespace
}  // namespace cuelock::sim
