#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using TakeoverTest = Scenario;

TEST_F(TakeoverTest, KillsStallsAndIsolationAtEveryTickPhaseLeaveNoBlank) {
  start_cluster();
  for (int takeover_index = 0; takeover_index < 150; ++takeover_index) {
    const auto before = get_surface_status(kSurface0);
    cluster_->submit_request(get_leader(), make_cue());
    advance_time(takeover_index * 337us);
    if (takeover_index % 3 == 0) kill_nodes({*before.on_air});
    if (takeover_index % 3 == 1) isolate_nodes({*before.on_air}, 100ms);
    if (takeover_index % 3 == 2) cluster_->get_host(*before.on_air).pause_process(100ms);
    advance_time(100ms);
    start_nodes({*before.on_air});
    advance_time(kCatchUpTimeout);

    const auto after = get_surface_status(kSurface0);
    ASSERT_EQ(after.epoch, before.epoch + 1);
    ASSERT_EQ(after.on_air, before.standby);
    ASSERT_EQ(after.standby, before.on_air);
  }
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(TakeoverTest, PrimaryThatResumesAfter400MsIsFencedAndBecomesStandby) {
  start_cluster();
  const auto primary = get_on_air_player(kSurface0);
  cluster_->get_host(primary).pause_process(400ms);
  advance_time(100ms);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  advance_time(400ms);

  EXPECT_GE(verdict_counts_[Verdict::kStaleEpoch], 1);
  EXPECT_EQ(get_surface_status(kSurface0).standby, primary);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(TakeoverTest, SecondProcessInOneSlotGetsItsOwnEpoch) {
  start_cluster();
  const auto before = get_surface_status(kSurface0);
  cluster_->get_duplicate_host(*before.on_air).start_process();
  advance_time(kCatchUpTimeout);
  EXPECT_EQ(get_surface_status(kSurface0).epoch, before.epoch);

  kill_nodes(list_players(kSurface0));
  advance_time(100ms);
  EXPECT_EQ(get_surface_status(kSurface0).epoch, before.epoch + 2);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(TakeoverTest, LeaderAndTwelvePrimariesKilledInABurstLoseNothing) {
  start_cluster(make_rig(5, 48));
  const auto follower = list_followers().front();
  for (int cue_index = 0; cue_index < 200; ++cue_index) {
    cluster_->submit_request(follower, make_cue());
    advance_time(100us);
    if (cue_index != 100) continue;
    kill_nodes({get_leader()});
    for (SurfaceId surface; surface.value < 12; ++surface) kill_nodes({get_on_air_player(surface)});
  }
  for (const auto& attempt : cluster_->get_attempts()) {
    EXPECT_THAT(wait_for_reply(attempt), is_acknowledged());
  }
  advance_time(200ms);
  EXPECT_EQ(presented_record_.cue_sequence, 200);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(TakeoverTest, PlaybackAndTakeoversContinueWhileAllVotersAreDownFor60Seconds) {
  start_cluster();
  EXPECT_THAT(send_request(make_scheduled_cue(1800)), is_on_time());
  kill_nodes(voters_);
  for (int takeover_index = 0; takeover_index < 6; ++takeover_index) {
    const auto primary = get_on_air_player(kSurface0);
    kill_nodes({primary});
    advance_time(5s);
    start_nodes({primary});
    advance_time(5s);
  }
  EXPECT_EQ(presented_record_.cue_sequence, 1);

  start_nodes(voters_);
  advance_until([&] { return get_status(voters_[0]).ready; }, 900ms);
  EXPECT_THAT(send_request(make_cue(), voters_[0]), is_on_time());
  EXPECT_EQ(blank_count_, 0);
}

}  // namespace
}  // namespace cuelock::sim
