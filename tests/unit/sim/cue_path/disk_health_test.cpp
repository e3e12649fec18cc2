#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using DiskHealthTest = Scenario;

TEST_F(DiskHealthTest, VoterWhoseSyncHangsIsNotHealthy) {
  start_cluster(make_rig(3, 1));
  const auto leader = get_leader();
  const auto followers = list_followers();
  get_disk(followers[0]).delay_syncs(10s, 10s);
  advance_time(3s);
  EXPECT_FALSE(get_status(leader).healthy_voters[followers[0].value]);
  EXPECT_FALSE(get_status(leader).redundant);
  EXPECT_TRUE(get_status(leader).ready);

  kill_nodes({followers[1]});
  advance_time(500ms);
  EXPECT_FALSE(get_status(leader).ready);
  EXPECT_FALSE(get_status(sink_).ready);
  kill_nodes({followers[0]});
}

TEST_F(DiskHealthTest, VoterWhoseVoteIsNotSyncedForgetsADeadLeader) {
  start_cluster(make_rig(5, 1));
  const auto voter = list_followers().back();
  get_disk(voter).delay_syncs(20s, 20s);
  for (int count = 0; count < 2; ++count) {
    const auto leader = get_leader();
    kill_nodes({leader});
    advance_time(500ms);
    start_nodes({leader});
    advance_time(500ms);
  }
  ASSERT_EQ(get_status(voter).leader, get_leader());
  kill_nodes(exclude_nodes(voters_, {voter}));
  advance_time(1s);
  EXPECT_FALSE(get_status(voter).leader);
  kill_nodes({voter});
}

TEST_F(DiskHealthTest, SinkReportsACueLogThatFailsOrHangsUntilAWriteSucceeds) {
  start_cluster(make_rig(3, 1));
  for (const bool hangs : {false, true}) {
    hangs ? get_disk(sink_).delay_syncs(5s, 5s, 2s) : get_disk(sink_).fail_writes(5s);
    advance_time(2500ms);
    for (int count = 0; count < 2000; ++count) {
      advance_time(1ms);
      ASSERT_TRUE(get_status(sink_).cue_log_failing);
    }
    EXPECT_TRUE(get_status(get_leader()).cue_log_failing);
    advance_time(3s);
    EXPECT_FALSE(get_status(get_leader()).cue_log_failing);
  }
}

}  // namespace
}  // namespace cuelock::sim
