#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class SlowLeaderLinkTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 2)); }

  void delay_input(const NodeList& nodes) {
    cluster_->get_network().add_fault(nodes_, nodes, {.delay_percent = 100, .max_delay = 100ms},
                                      kForever);
  }
};

TEST_F(SlowLeaderLinkTest, LeaderWithDelayedInputHandsOver) {
  const auto slow_leader = get_leader();
  delay_input({slow_leader});
  advance_time(10s);
  EXPECT_NE(get_leader(), slow_leader);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(SlowLeaderLinkTest, LeaderStaysIfTheSinkIsSlowForEveryVoter) {
  const auto term = get_status(get_leader()).term;
  // Only the clock replies, whose round trips then never count as fast.
  cluster_->get_network().add_fault(
      {sink_}, voters_,
      {.delay_percent = 100,
       .max_delay = 10s,
       .filter =
           [](const Message& message) { return std::holds_alternative<ClockReply>(message); }},
      5s);
  advance_time(5s);
  EXPECT_EQ(get_status(get_leader()).term, term);
}

}  // namespace
}  // namespace cuelock::sim
