// A surface that cannot hold or show a cue is named, and stops no other.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using testing::ElementsAre;

class FailedSurfaceTest : public ShowScenario {
 protected:
  void drop_incoming_messages(SurfaceId surface, Duration duration) {
    cluster_->get_network().add_fault(nodes_, list_players(surface), {.loss_percent = 100},
                                      duration);
  }
  [[nodiscard]] std::vector<CueMiss> list_misses() const {
    return get_status(get_leader()).misses.cues;
  }
};

TEST_F(FailedSurfaceTest, SurfaceThatReceivesNothingBlocksOnlyItsOwnCues) {
  drop_incoming_messages(kSurface0, 1s);
  EXPECT_THAT(send_request(make_cue({{kSurface0}})), is_refused(RefusalReason::kSurfaceDark));
  EXPECT_TRUE(get_surface_status(kSurface0).blocks_cues);
  EXPECT_FALSE(get_surface_status(kSurface1).dark);
  advance_time(300ms);
  EXPECT_THAT(send_request(make_cue({{kSurface1}})), is_on_time());
  const auto refusal = send_request(make_cue());
  EXPECT_THAT(refusal, is_refused(RefusalReason::kSurfaceDark));
  EXPECT_THAT(refusal.failed_surfaces, ElementsAre(kSurface0));
  advance_time(1s);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(FailedSurfaceTest, SurfaceThatReceivesNothingDelaysNoCueOfAnother) {
  drop_incoming_messages(kSurface0, 1s);
  EXPECT_THAT(send_request(make_cue({{kSurface1}})), is_on_time());
  advance_until([&] { return get_surface_status(kSurface0).dark; }, 200ms);
  EXPECT_FALSE(get_surface_status(kSurface1).dark);
}

TEST_F(FailedSurfaceTest, PanicSkipsASurfaceThatBecomesDarkAfterItsStamp) {
  drop_incoming_messages(kSurface0, 1s);
  const auto reply = send_transport(TransportVerb::kPanic);
  EXPECT_THAT(reply, is_acknowledged());
  EXPECT_THAT(reply.skipped_surfaces, ElementsAre(kSurface0));
}

TEST_F(FailedSurfaceTest, CueIsNotAcknowledgedOnceAConfirmedSurfaceHasMissedIt) {
  // The Outcome waits for the sink's report, which names the miss by then.
  drop_messages({sink_}, voters_, is_message<ReleaseReport>, 120ms);
  const auto cue = make_cue();
  const auto& attempt = cluster_->submit_request(get_leader(), cue);
  advance_time(12ms);
  kill_nodes(list_players(kSurface0));
  const auto reply = wait_for_reply(attempt);
  EXPECT_EQ(reply.status, ReplyStatus::kUnconfirmed);
  EXPECT_THAT(reply.failed_surfaces, ElementsAre(kSurface0));
  EXPECT_EQ(send_request(cue, list_followers().front()), reply);
}

TEST_F(FailedSurfaceTest, MissAfterTheAcknowledgementIsReported) {
  const auto cue = make_scheduled_cue(30);
  const auto reply = send_request(cue);
  ASSERT_THAT(reply, is_acknowledged());
  kill_nodes(list_players(kSurface0));
  advance_time(1s);
  EXPECT_THAT(list_misses(),
              ElementsAre(CueMiss{
                  reply.assigned_frame, reply.log_index, cue.request_id, "", "", {kSurface0}}));
}

TEST_F(FailedSurfaceTest, OnlyTheCuesThatARestartOfTheRigSkipsAreReported) {
  auto list = make_list(2);
  list.cues[0].continuation = Continuation::kAutoContinue;
  list.cues[0].post_wait_frames = 30;
  load_list(list);
  const auto reply = send_transport(TransportVerb::kGo);
  cut_power(nodes_);
  advance_time(1s);
  start_nodes(nodes_);
  advance_time(kRecoveryTimeout);
  EXPECT_THAT(
      list_misses(),
      ElementsAre(CueMiss{
          reply.assigned_frame + 30, reply.log_index, "", "main", "2", {kSurface0, kSurface1}}));
}

}  // namespace
}  // namespace cuelock::sim
