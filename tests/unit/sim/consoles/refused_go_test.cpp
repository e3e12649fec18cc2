// Which commands a dark surface or an earlier refusal refuses.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class RefusedGoTest : public ShowScenario {
 protected:
  using enum TransportVerb;

  void SetUp() override {
    ShowScenario::SetUp();
    auto list = make_list(3);
    list.cues[1].actions[0].surfaces = {kSurface0};
    load_list(list);
  }
};

TEST_F(RefusedGoTest, StopDoesNotLetAGoSkipADarkSurface) {
  kill_nodes(list_players(kSurface1));
  advance_time(300ms);
  EXPECT_THAT(send_request(make_request(TransportCommand{{{kStop}, {kGo, "", "1"}}})),
              is_refused(RefusalReason::kSurfaceDark));
  const auto reply = send_request(make_request(TransportCommand{{{kStop}, {kGo, "", "2"}}}));
  EXPECT_THAT(reply, is_acknowledged());
  EXPECT_THAT(reply.skipped_surfaces, testing::ElementsAre(kSurface1));
}

TEST_F(RefusedGoTest, SurfaceThatGoesDarkAfterStampingRefusesOnlyTheGo) {
  kill_nodes(list_players(kSurface1));
  advance_time(30ms);
  const auto& stop = cluster_->submit_request(get_leader(), make_transport(kStop));
  EXPECT_THAT(send_request(make_request(TransportCommand{{{kStop}, {kGo}}})),
              is_refused(RefusalReason::kSurfaceDark));
  EXPECT_THAT(wait_for_reply(stop), is_acknowledged());
}

TEST_F(RefusedGoTest, GoThatWaitedInAVoterBehindALateGoIsRefused) {
  const auto voter = list_followers().front();
  drop_messages({voter}, voters_, is_message<ForwardedRequests>, 1200ms);
  const auto& first = cluster_->submit_request(voter, make_transport(kGo, "1"));
  advance_time(600ms);
  EXPECT_THAT(send_request(make_transport(kGo, "2"), voter),
              is_refused(RefusalReason::kEarlierGoRefused));
  EXPECT_THAT(wait_for_reply(first), is_refused(RefusalReason::kTooLate));
  EXPECT_TRUE(get_show_status().refused_go);
  EXPECT_EQ(get_playhead(), 0);
  EXPECT_THAT(send_request(make_transport(kGo), voter), is_acknowledged());
}

TEST_F(RefusedGoTest, GoThatIsPipelinedBehindARefusedGoIsRefused) {
  kill_nodes(list_players(kSurface1));
  advance_time(300ms);
  const auto voter = list_followers().front();
  cluster_->submit_request(voter, make_transport(kGo, "1"));
  EXPECT_THAT(send_request(make_transport(kGo, "2"), voter),
              is_refused(RefusalReason::kEarlierGoRefused));
  EXPECT_THAT(send_request(make_transport(kGo, "2"), voter), is_acknowledged());
}

TEST_F(RefusedGoTest, RefusalOfAnotherVotersGoDoesNotLetAPipelinedGoPass) {
  kill_nodes(list_players(kSurface1));
  advance_time(300ms);
  const auto voters = list_followers();
  for (int round = 0; round < 10; ++round) {
    for (const auto* number : {"1", "2"}) {
      cluster_->submit_request(voters[0], make_transport(kGo, number, "main"));
      cluster_->submit_request(voters[1], make_transport(kGo, number, "backup"));
      advance_time(20us);
    }
    advance_time(601ms);
    EXPECT_EQ(get_playhead(), 0);
  }
}

}  // namespace
}  // namespace cuelock::sim
