#include "sequencer/request_batcher.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

/// Local time equals show time.
class PacedBatchTest : public testing::Test {
 protected:
  PacedBatchTest() {
    context_.now = LocalTime(10s);
    add_request();
    wait_for_batch(std::nullopt);
    context_.now += 1ms;
  }

  void add_request(std::int64_t clock_error_frames = 0) {
    const auto frame = rig_.frame_rate.get_frame_at(clock_.to_show_time(context_.now));
    batcher_.add_requests({.received_frame = frame + clock_error_frames, .sizes = {0}}, 0);
  }

  /// Polls `timer_delay` after each requested time, and returns the message count of the batch.
  std::size_t wait_for_batch(std::optional<Duration> cutoff_budget, Duration timer_delay = {}) {
    for (const auto deadline = context_.now + 1s; context_.now < deadline;) {
      context_.wake_time = deadline;
      if (batcher_.is_batch_due(LogIndex(), clock_, cutoff_budget)) break;
      context_.now = context_.wake_time + timer_delay;
    }
    std::size_t message_count = 0;
    batcher_.take_batch([&](const ForwardedRequests& /*requests*/) { return ++message_count; });
    return message_count;
  }

  const Rig rig_{.voter_count = 3, .sink_count = 2};
  const Duration period_ = rig_.frame_rate.get_period();
  NodeContext context_{.rig = rig_, .round_trip = 1ms};
  const ClockEstimator clock_{ClockSample{}};
  const Log log_;
  RequestBatcher batcher_{context_, log_};
};

TEST_F(PacedBatchTest, StreamHasOneBatchPerTick) {
  for (const Duration budget : {5ms, 13ms, 25ms, 52ms}) {
    add_request();
    wait_for_batch(budget);
    context_.now += 2ms;
    add_request();
    wait_for_batch(budget);
    const auto batch_time = context_.now;
    context_.now += 2ms;
    add_request();
    EXPECT_EQ(wait_for_batch(budget), 1);
    EXPECT_NEAR((context_.now - batch_time) / 1us, period_ / 1us, 2) << budget / 1ms;
  }
}

TEST_F(PacedBatchTest, LateTimersDoNotStarveARequest) {
  const auto start = context_.now;
  add_request();
  EXPECT_EQ(wait_for_batch(25ms, 1ms), 1);
  EXPECT_LT(context_.now - start, 3 * period_);
}

TEST_F(PacedBatchTest, VoterWithAWrongClockIsNotStarved) {
  const auto start = context_.now;
  add_request(600);
  EXPECT_EQ(wait_for_batch(5ms), 1);
  EXPECT_LT(context_.now - start, 3 * period_);
}

TEST_F(PacedBatchTest, BatchOfAStreamIncludesAVoterWithAWrongClock) {
  add_request();
  add_request(600);
  EXPECT_EQ(wait_for_batch(5ms), 2);
}

}  // namespace
}  // namespace cuelock
