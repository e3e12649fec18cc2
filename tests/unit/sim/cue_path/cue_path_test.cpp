#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using testing::ElementsAre;
using CuePathTest = Scenario;

TEST_F(CuePathTest, RetryGetsTheSameAnswerFromEveryVoterAndReusedIdis_refused) {
  start_cluster();
  auto cue = make_cue();
  const auto reply = send_request(cue);
  EXPECT_THAT(reply, is_on_time());
  for (const auto voter : voters_) EXPECT_EQ(send_request(cue, voter), reply);

  cue.delay_frames = 10;
  EXPECT_THAT(send_request(cue), is_refused(RefusalReason::kRequestIdReused));
  advance_time(1s);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

TEST_F(CuePathTest, LeaderStoppedFor400MsAfterEachMessageCausesNoLateOrPartialCue) {
  start_cluster();
  constexpr int kStepCount = 40;
  for (int step = 0; step < kStepCount; ++step) {
    const auto leader = get_leader();
    // The cue path takes fewer than 2 * kStepCount messages among all nodes.
    simulation_->get_triggers().run_after_message(
        [remaining_count = 2 * step](const Message&) mutable { return remaining_count-- == 0; },
        [&, leader](NodeId) { cluster_->get_host(leader).pause_process(400ms); });
    const auto voter = step % 2 == 0 ? leader : list_followers().front();
    EXPECT_THAT(send_request(make_cue(), voter), is_acknowledged()) << "step " << step;
    advance_time(1500ms);
  }
  EXPECT_EQ(presented_record_.cue_sequence, kStepCount);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(CuePathTest, SyncsOf100MsDeferCuesWithoutLivelock) {
  start_cluster();
  for (const auto voter : voters_) get_disk(voter).delay_syncs(100ms, 100ms);
  for (std::size_t cue_index = 0; cue_index < 200; ++cue_index) {
    cluster_->submit_request(voters_[cue_index % voters_.size()], make_cue());
    advance_time(25ms);
  }
  for (const auto& attempt : cluster_->get_attempts()) {
    ASSERT_THAT(wait_for_reply(attempt), is_deferred()) << attempt.request.request_id;
  }
  auto exact_cue = make_cue();
  exact_cue.max_delay_frames = 0;
  EXPECT_THAT(send_request(exact_cue), is_refused(RefusalReason::kTooLate));
  advance_time(1s);
  EXPECT_EQ(presented_record_.cue_sequence, 200);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(CuePathTest, CancelRemovesAScheduledCueOnlyBeforeItsFrame) {
  start_cluster();
  const auto cancelled_cue = make_scheduled_cue(30);
  const auto executed_cue = make_scheduled_cue(30);
  EXPECT_THAT(send_request(cancelled_cue), is_on_time());
  const auto frame = send_request(executed_cue).assigned_frame;
  EXPECT_THAT(send_request(make_request(Cancel{cancelled_cue.request_id})), is_acknowledged());

  advance_until([&] { return last_tick_ == frame - 2; }, 1s);
  EXPECT_THAT(send_request(make_request(Cancel{executed_cue.request_id})),
              is_refused(RefusalReason::kCancelTooLate));
  EXPECT_THAT(send_request(make_request(Cancel{"unknown"})),
              is_refused(RefusalReason::kUnknownTarget));
  advance_time(1s);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

TEST_F(CuePathTest, SlowMediaDefersTheCueUntilAPlayerHasItsFirstFrame) {
  start_cluster();
  for (const auto player : list_players(kSurface0)) {
    cluster_->get_host(player).get_media().delay_loads(80ms, 80ms, 80ms);
  }
  EXPECT_THAT(send_request(make_cue()), is_deferred());
  advance_time(1s);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(CuePathTest, DarkSurfaceBlocksOnlyItsOwnCuesUntilItIsTakenOutOfService) {
  start_cluster();
  kill_nodes(list_players(kSurface0));
  advance_time(200ms);
  const auto refusal = send_request(make_cue());
  EXPECT_THAT(refusal, is_refused(RefusalReason::kSurfaceDark));
  EXPECT_THAT(refusal.failed_surfaces, ElementsAre(kSurface0));
  EXPECT_THAT(send_request(make_cue({{kSurface1}})), is_on_time());

  EXPECT_THAT(send_request(make_request(ServiceChange{kSurface0, false})), is_acknowledged());
  const auto reply = send_request(make_cue());
  EXPECT_THAT(reply, is_on_time());
  EXPECT_THAT(reply.skipped_surfaces, ElementsAre(kSurface0));
}

TEST_F(CuePathTest, OptionalSurfaceLeavesAndReentersServiceByItself) {
  auto rig = make_rig(3, 2);
  rig.surfaces[0].optional = true;
  start_cluster(rig);
  kill_nodes(list_players(kSurface0));
  const auto reply = send_request(make_cue());
  EXPECT_THAT(reply, is_deferred());
  EXPECT_THAT(reply.skipped_surfaces, ElementsAre(kSurface0));

  start_nodes(list_players(kSurface0));
  advance_time(kRecoveryTimeout);
  EXPECT_THAT(send_request(make_cue()).skipped_surfaces, ElementsAre());
}

TEST_F(CuePathTest, SurfaceLostBetweenHoldAndConfirmationIsNamedAsUnconfirmed) {
  start_cluster(make_rig(3, 1));
  const auto is_hold = [last_index = get_status(get_leader()).last_index](const Message& message) {
    const auto* report = std::get_if<PlayerReport>(&message);
    return report != nullptr && report->held.index > last_index;
  };
  simulation_->get_triggers().run_after_message(is_hold, [&](NodeId) { kill_nodes(players_); });
  const auto reply = send_request(make_cue());
  EXPECT_EQ(reply.status, ReplyStatus::kUnconfirmed);
  EXPECT_THAT(reply.failed_surfaces, ElementsAre(kSurface0));
}

}  // namespace
}  // namespace cuelock::sim
