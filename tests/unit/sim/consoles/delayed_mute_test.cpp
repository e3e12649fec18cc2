// Mutes through a voter whose messages to the sink are delayed or lost.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class DelayedMuteTest : public ShowScenario {
 protected:
  /// Returns a follower whose messages take 1 s to reach any node.
  NodeId delay_follower() {
    const auto voter = list_followers().front();
    cluster_->get_network().add_fault({voter}, nodes_, {.fixed_delay = 1s}, 900ms);
    return voter;
  }
};

TEST_F(DelayedMuteTest, MuteOfAPanicThatAnotherVoterRanIsDropped) {
  const auto panic = make_transport(TransportVerb::kPanic);
  cluster_->submit_request(delay_follower(), panic);
  advance_time(150ms);
  ASSERT_THAT(send_request(panic), is_acknowledged());
  advance_time(2s);
  EXPECT_FALSE(muted_);
}

TEST_F(DelayedMuteTest, MuteOfAPanicIsDroppedAfterALaterCue) {
  cluster_->submit_request(delay_follower(), make_transport(TransportVerb::kPanic));
  advance_time(500ms);
  ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(2s);
  EXPECT_FALSE(muted_);
}

TEST_F(DelayedMuteTest, MuteOfAPanicActsIfNothingHasSupersededIt) {
  const auto voter = delay_follower();
  drop_messages({voter}, voters_, is_message<ForwardedRequests>, 3s);
  cluster_->submit_request(voter, make_transport(TransportVerb::kPanic));
  advance_time(1200ms);
  EXPECT_TRUE(muted_);
}

TEST_F(DelayedMuteTest, MuteOfARefusedPanicActsOnARestartedSinkWhileLevelsChange) {
  const auto voter = list_followers().front();
  cluster_->get_network().add_fault({voter}, {sink_}, {.fixed_delay = 100ms}, 4s);
  kill_nodes({sink_});
  advance_time(1s);
  ASSERT_THAT(send_request(make_transport(TransportVerb::kPanic), voter),
              is_refused(RefusalReason::kSinkUnavailable));
  advance_time(300ms);
  start_nodes({sink_});
  for (int opacity = 0; opacity < 60; ++opacity) {
    const Action level{.type = ActionType::kLevel, .surfaces = {kSurface0}, .opacity = opacity};
    cluster_->submit_request(get_leader(), make_request(Cue{{level}}));
    advance_time(30ms);
  }
  EXPECT_TRUE(muted_);
}

TEST_F(DelayedMuteTest, VoterThatOnlyHearsTheSinkMutesThroughTheOthers) {
  const auto voter = list_followers().front();
  cluster_->get_network().add_fault({voter}, {sink_}, kLinkDown, 5s);
  cluster_->submit_sink_command(voter, {SinkVerb::kMute});
  advance_time(300ms);
  EXPECT_TRUE(muted_);
}

}  // namespace
}  // namespace cuelock::sim
