#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class SlowLeaderLinkTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 2)); }
};

TEST_F(SlowLeaderLinkTest, LeaderWithDelayedInputHandsOver) {
  const auto slow_leader = get_leader();
  cluster_->get_network().add_fault(nodes_, {slow_leader}, {.fixed_delay = 100ms}, kForever);
  advance_time(2s);
  EXPECT_NE(get_leader(), slow_leader);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(SlowLeaderLinkTest, LeaderStaysIfTheSinkIsSlowForEveryVoter) {
  const auto term = get_status(get_leader()).term;
  cluster_->get_network().add_fault({sink_}, voters_,
                                    {.fixed_delay = 100ms, .filter = is_message<ClockReply>}, 5s);
  advance_time(5s);
  EXPECT_EQ(get_status(get_leader()).term, term);
}

TEST_F(SlowLeaderLinkTest, CueIsOnTimeIfOnlySomeOfTheLeadersInputIsDelayed) {
  cluster_->get_network().add_fault(nodes_, {get_leader()},
                                    {.delay_percent = 100, .max_delay = 100ms}, kForever);
  advance_time(10s);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(SlowLeaderLinkTest, LeaderStaysIfEveryVoterHasTheSameJitter) {
  const auto term = get_status(get_leader()).term;
  cluster_->get_network().add_fault(
      {sink_}, voters_, {.delay_percent = 100, .max_delay = 10s, .filter = is_message<ClockReply>},
      5s);
  advance_time(5s);
  EXPECT_EQ(get_status(get_leader()).term, term);
}

}  // namespace
}  // namespace cuelock::sim
