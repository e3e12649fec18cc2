#include "clock/reference_clock.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock {
namespace {

class ReferenceClockTest : public testing::Test {
 protected:
  /// The clock of the other nodes, which is 200 ppm faster than the sink's.
  static ShowTime get_true_time(LocalTime time) {
    return ShowTime(1h + time.time_since_epoch() + (time.time_since_epoch() / 5000));
  }

  /// Each of `nodes` answers a probe that took `delay` to reach it.
  void deliver_replies(const std::vector<NodeId>& nodes, Duration delay, bool locked = true) {
    const auto time = get_true_time(context_.now);
    for (const auto node : nodes) {
      clock_->receive_reply({node, Incarnation(2), context_.now},
                            {.prober = context_.incarnation,
                             .probe_sent_at = context_.now - delay,
                             .locked = locked,
                             .received_at = time,
                             .sent_at = time,
                             .recovery_state = RecoveryState::kAdmitted});
    }
  }

  void advance_time(Duration duration, const std::function<void()>& answer_probes) {
    for (const auto end = context_.now + duration; context_.now < end; context_.now += 20ms) {
      answer_probes();
      clock_->poll();
      context_.outbox.clear();
    }
  }

  void expect_true_time() const {
    ASSERT_TRUE(clock_->is_running());
    EXPECT_LT(abs(clock_->to_show_time(context_.now) - get_true_time(context_.now)), 200us);
  }

  Rig rig_ = fixtures::make_rig();
  std::vector<NodeId> voters_ = rig_.list_nodes(Role::kVoter);
  std::vector<NodeId> players_ = rig_.list_nodes(Role::kPlayer);
  NodeContext context_{rig_, rig_.get_first_sink(), Incarnation(1)};
  std::optional<ReferenceClock> clock_{std::in_place, context_, ClockBound(), ShowTime(59min)};
};

TEST_F(ReferenceClockTest, WaitsForAShortRoundTripHoweverLongProbesAreDelayed) {
  advance_time(10s, [&] { deliver_replies(players_, 102ms); });
  advance_time(40ms, [&] { deliver_replies(players_, 100us); });
  expect_true_time();
}

TEST_F(ReferenceClockTest, OneDelayedReplyBeforeAPartitionStartsNoClock) {
  deliver_replies(players_, 102ms);
  advance_time(10s, [] {});
  advance_time(40ms, [&] { deliver_replies(players_, 100us); });
  expect_true_time();
}

TEST_F(ReferenceClockTest, SampleAgesWhileASinkWithoutItsMarkerWaitsForVoters) {
  clock_.emplace(context_, ClockBound(), std::nullopt);
  deliver_replies(players_, 50us);
  advance_time(5min, [&] { deliver_replies(players_, 100us); });
  advance_time(20ms, [&] { deliver_replies(voters_, 100us, false); });
  expect_true_time();
}

TEST_F(ReferenceClockTest, SampleAgesDuringAStallOfTheSink) {
  deliver_replies(players_, 50us);
  context_.now += 5min;
  clock_->poll();
  advance_time(40ms, [&] { deliver_replies(players_, 100us); });
  expect_true_time();
}

TEST_F(ReferenceClockTest, OneSurvivorOnASlowLinkDoesNotBlockANewEra) {
  advance_time(1100ms, [&] {
    deliver_replies({players_[0]}, 102ms);
    deliver_replies(voters_, 100us, false);
  });
  EXPECT_TRUE(clock_->is_running());
  EXPECT_FALSE(clock_->is_inherited());
}

}  // namespace
}  // namespace cuelock
