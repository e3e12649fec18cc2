#include "clock/clock_follower.h"

#include <gtest/gtest.h>

#include <map>

#include "support/core_fixtures.h"

namespace cuelock {
namespace {

/// The sink's show time equals the follower's local time.
class ClockFollowerTest : public testing::Test {
 protected:
  /// Returns the number of probes sent to the sink. No reply arrives before `link_recovery_time_`.
  int advance_time(Duration duration, Duration outbound_delay, Duration inbound_delay) {
    int probe_count = 0;
    for (const auto end = context_.now + duration; context_.now < end; context_.now += 100us) {
      while (!replies_.empty() && replies_.begin()->first <= context_.now) {
        const auto reply = replies_.extract(replies_.begin());
        follower_.receive_reply({rig_.get_first_sink(), Incarnation(2), reply.key()},
                                reply.mapped());
      }
      follower_.poll();
      for (const auto& outgoing : std::exchange(context_.outbox, {})) {
        if (outgoing.destination != rig_.get_first_sink()) {
          const ShowTime time(context_.now.time_since_epoch());
          follower_.receive_reply(
              {outgoing.destination, Incarnation(3), context_.now},
              {context_.incarnation, context_.now, are_voters_locked_, time, time});
          continue;
        }
        ++probe_count;
        const ShowTime served_at(context_.now.time_since_epoch() + outbound_delay);
        replies_.emplace(
            std::max(context_.now + outbound_delay + inbound_delay, link_recovery_time_),
            ClockReply{context_.incarnation, context_.now, true, served_at, served_at});
      }
    }
    return probe_count;
  }

  [[nodiscard]] Duration get_true_error() const {
    return abs(follower_.get_show_time(context_.now).value().time_since_epoch() -
               context_.now.time_since_epoch());
  }

  Rig rig_ = fixtures::make_rig();
  NodeContext context_{rig_, NodeId(0), Incarnation(1)};
  ClockFollower follower_{context_, {}};
  LocalTime link_recovery_time_;
  bool are_voters_locked_ = false;
  std::multimap<LocalTime, ClockReply> replies_;
};

TEST_F(ClockFollowerTest, BurstOfQueuedRepliesDoesNotEndSettling) {
  advance_time(15ms, 13'200us, 100us);
  ASSERT_GT(get_true_error(), 6ms);
  link_recovery_time_ = context_.now + 2s;
  advance_time(2s + 21ms, 100us, 100us);
  EXPECT_LT(get_true_error(), 200us);
}

TEST_F(ClockFollowerTest, InaccurateSamplesDoNotEndSettling) {
  advance_time(200ms, 13'200us, 100us);
  advance_time(21ms, 100us, 100us);
  EXPECT_LT(get_true_error(), 200us);
}

TEST_F(ClockFollowerTest, LocksOnAVoterIfTheSinksRepliesAreTooSlow) {
  are_voters_locked_ = true;
  advance_time(200ms, 10ms, 10ms);
  EXPECT_LT(get_true_error(), 200us);
}

TEST_F(ClockFollowerTest, VoterSettlesForSlowRepliesAfterASecondAndImprovesLater) {
  advance_time(900ms, 100us, 18ms);
  EXPECT_EQ(follower_.get_estimate(), nullptr);
  advance_time(200ms, 100us, 18ms);
  ASSERT_NE(follower_.get_estimate(), nullptr);
  EXPECT_FALSE(follower_.get_show_time(context_.now)) << "timecode needs an accurate clock";
  advance_time(300ms, 100us, 100us);
  EXPECT_LT(get_true_error(), 200us);
}

TEST_F(ClockFollowerTest, PlayerNeverSettlesForSlowReplies) {
  context_.id = rig_.get_player(SurfaceId(), 0);
  advance_time(3s, 100us, 18ms);
  EXPECT_EQ(follower_.get_estimate(), nullptr);
}

class SettlingTest : public ClockFollowerTest, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(OneWayDelay, SettlingTest, testing::Values(100us, 1500us, 8ms));

TEST_P(SettlingTest, EndsAtAnyRoundTripThatPermitsALock) {
  advance_time(1100ms, GetParam(), GetParam());
  EXPECT_EQ(advance_time(1s, GetParam(), GetParam()), 4);
}

}  // namespace
}  // namespace cuelock
