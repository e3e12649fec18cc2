#include "sim/environment/network.h"

#include <gtest/gtest.h>

namespace cuelock::sim {
namespace {

class HostQueuesTest : public testing::Test {
 protected:
  static constexpr NodeId kFirst{0};
  static constexpr NodeId kSecond{1};

  void SetUp() override { network_.set_profile(kSlowNetwork); }

  Scheduler scheduler_;
  Random random_{1};
  Rig rig_{.voter_count = 1};
  Network network_{scheduler_, random_, rig_};
};

TEST_F(HostQueuesTest, SentAndReceivedDatagramsShareOneQueue) {
  auto& queues = network_.get_queues();
  const auto large = queues.measure_message(
      std::make_shared<const Message>(ForwardedRequests{.payloads = std::string(3000, 'x')}));
  const auto small = queues.measure_message(std::make_shared<const Message>(ClockProbe()));
  EXPECT_EQ(network_.pass_queue(kFirst, kSecond, Direction::kSent, large), GlobalTime(20us));
  EXPECT_EQ(network_.pass_queue(kSecond, kFirst, Direction::kReceived, small), GlobalTime(80us));
  EXPECT_EQ(network_.pass_queue(kFirst, kSecond, Direction::kReceived, large), GlobalTime(60us));
  EXPECT_EQ(queues.get_counts(kFirst), (DatagramCounts{{{Direction::kSent, "ForwardedRequests"}, 3},
                                                       {{Direction::kReceived, "ClockProbe"}, 1}}));
}

TEST_F(HostQueuesTest, FullQueueDropsAMessageAndDisruptsTheLink) {
  EXPECT_TRUE(network_.pass_queue(kFirst, kSecond, Direction::kSent, {"Large", 5000}));
  EXPECT_EQ(network_.get_disruption_end(kFirst, kSecond), GlobalTime());
  EXPECT_FALSE(network_.pass_queue(kFirst, kSecond, Direction::kSent, {"Small", 1}));
  EXPECT_GT(network_.get_disruption_end(kFirst, kSecond), GlobalTime());
}

TEST_F(HostQueuesTest, JitterIsExponential) {
  Duration sum{};
  int above_mean_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    scheduler_.set_time(scheduler_.get_time() + 1s);
    const auto now = scheduler_.get_time();
    const auto jitter = network_.route_message(kFirst, kSecond, ClockProbe(), now)[0] - now - 800us;
    sum += jitter;
    above_mean_count += jitter > 200us ? 1 : 0;
  }
  EXPECT_NEAR(sum / 10'000.0us, 200, 6);
  EXPECT_NEAR(above_mean_count, 3679, 150);
}

}  // namespace
}  // namespace cuelock::sim
