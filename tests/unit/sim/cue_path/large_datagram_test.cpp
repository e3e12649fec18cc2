// Links that pass heartbeats but no large datagram, as with a wrong MTU.

#include "sim/scenario.h"
#include "wire/message_codec.h"

namespace cuelock::sim {
namespace {

class LargeDatagramTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 1)); }

  void drop_large_cue(const NodeList& sources, const NodeList& destinations,
                      Duration duration = kForever) {
    drop_messages(
        sources, destinations,
        [](const Message& message) { return encode_message(message).size() > 1000; }, duration);
    auto request = make_cue();
    auto& actions = std::get<Cue>(request.command).actions;
    actions.resize(1000, Action(actions.front()));
    cluster_->submit_request(get_leader(), request);
    advance_time(3s);
  }
};

TEST_F(LargeDatagramTest, LeaderThatCannotReplicateStepsDown) {
  const auto leader = get_leader();
  drop_large_cue({leader}, nodes_);
  EXPECT_NE(get_leader(), leader);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

TEST_F(LargeDatagramTest, FollowerThatReceivesNoEntryIsNotHealthy) {
  const auto follower = list_followers()[0];
  drop_large_cue(nodes_, {follower});
  EXPECT_FALSE(get_status(get_leader()).healthy_voters[follower.value]);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

TEST_F(LargeDatagramTest, SinkThatReceivesNoEntryIsNotReady) {
  drop_large_cue(nodes_, {sink_});
  for (int count = 0; count < 100; ++count) {
    ASSERT_FALSE(get_status(get_leader()).ready);
    ASSERT_FALSE(get_status(sink_).ready);
    advance_time(20ms);
  }
  EXPECT_THAT(send_request(make_cue()), is_refused(RefusalReason::kSinkUnavailable));
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(LargeDatagramTest, SinkReportsItsStalledFeedUntilItReceivesTheEntries) {
  EXPECT_FALSE(get_status(sink_).feed_stalled);
  drop_large_cue(nodes_, {sink_}, 4s);
  EXPECT_TRUE(get_status(sink_).feed_stalled);
  advance_time(2s);
  EXPECT_FALSE(get_status(sink_).feed_stalled);
}

TEST_F(LargeDatagramTest, SinkWithoutALeaderReportsNoStalledFeed) {
  drop_large_cue(nodes_, {sink_}, 3s);
  ASSERT_TRUE(get_status(sink_).feed_stalled);
  kill_nodes(voters_);
  advance_time(1s);
  EXPECT_FALSE(get_status(sink_).feed_stalled);
}

}  // namespace
}  // namespace cuelock::sim
