#include <gtest/gtest.h>

#include "clock/reference_clock.h"
#include "support/core_fixtures.h"

namespace cuelock {
namespace {

/// Two sinks with the same local time, and voters that have followed a single sink before.
class PairReferenceClockTest : public testing::Test {
 protected:
  static constexpr ShowTime kSingleSinkEra{10min};
  static constexpr Duration kSingleSinkOffset = 1h;

  static Rig make_pair_rig() {
    auto rig = fixtures::make_rig();
    rig.sink_count = 2;
    return rig;
  }

  void SetUp() override {
    const auto position = fixtures::make_position(1, 5);
    for (auto& context : contexts_) {
      context.sink_round = {.position = position,
                            .members = {{rig_.get_sink(0)}, {rig_.get_sink(1)}},
                            .arbiter = rig_.get_sink(0),
                            .era = position,
                            .clock_generation = kMaxHostGeneration + 1};
    }
  }

  void deliver_message(std::size_t sender, const OutgoingMessage& outgoing) {
    const auto& context = contexts_.at(sender);
    const auto* probe = std::get_if<ClockProbe>(outgoing.message.get());
    if (rig_.is_sink(outgoing.destination)) {
      const Origin origin{context.id, context.incarnation, context.now};
      auto& clock = clocks_.at(1 - sender);
      if (probe != nullptr) return clock.answer_probe(origin, *probe);
      return clock.receive_reply(origin, std::get<ClockReply>(*outgoing.message));
    }
    if (!rig_.is_voter(outgoing.destination)) return;
    clocks_.at(sender).receive_reply({outgoing.destination, Incarnation(3), context.now},
                                     {.prober = context.incarnation,
                                      .probe_sent_at = context.now,
                                      .locked = true,
                                      .received_at = get_single_sink_time(),
                                      .sent_at = get_single_sink_time(),
                                      .bound = {.era = kSingleSinkEra},
                                      .recovery_state = RecoveryState::kAdmitted});
  }

  void advance_time(Duration duration) {
    for (auto elapsed = 0ms; elapsed < duration; elapsed += 1ms) {
      for (auto& context : contexts_) context.now += 1ms;
      for (auto& clock : clocks_) clock.poll();
      while (!contexts_[0].outbox.empty() || !contexts_[1].outbox.empty()) {
        for (const std::size_t sender : {0, 1}) {
          for (const auto& outgoing : std::exchange(contexts_.at(sender).outbox, {}))
            deliver_message(sender, outgoing);
        }
      }
    }
  }

  void start_era() {
    advance_time(200ms);
    source_.permit_era_start();
    advance_time(5ms);
    ASSERT_TRUE(source_.is_locked());
    ASSERT_TRUE(follower_.is_locked());
  }

  [[nodiscard]] ShowTime get_single_sink_time() const {
    return ShowTime(contexts_[0].now.time_since_epoch() + kSingleSinkOffset);
  }
  [[nodiscard]] ShowTime get_time(const ReferenceClock& clock) const {
    return clock.to_show_time(contexts_[0].now);
  }

  Rig rig_ = make_pair_rig();
  std::array<NodeContext, 2> contexts_{NodeContext{rig_, rig_.get_sink(0), Incarnation(1)},
                                       NodeContext{rig_, rig_.get_sink(1), Incarnation(2)}};
  std::array<ReferenceClock, 2> clocks_{ReferenceClock(contexts_[0], {}, std::nullopt),
                                        ReferenceClock(contexts_[1], {}, std::nullopt)};
  ReferenceClock& source_ = clocks_[0];
  ReferenceClock& follower_ = clocks_[1];
};

TEST_F(PairReferenceClockTest, TimeOfASingleSinkLocksNoSinkWithoutAPermit) {
  advance_time(1s);
  for (const auto& clock : clocks_) {
    EXPECT_FALSE(clock.is_running());
    EXPECT_TRUE(clock.needs_era());
  }
}

TEST_F(PairReferenceClockTest, FirstRoundContinuesTheEraOfASingleSink) {
  start_era();
  for (const auto& clock : clocks_) {
    EXPECT_EQ(clock.get_bound().era, kSingleSinkEra);
    EXPECT_EQ(get_time(clock), get_single_sink_time());
  }
}

TEST_F(PairReferenceClockTest, OnlyTheSourceSkipsAndItsFollowerRestartsInTheNewEra) {
  start_era();
  const auto logged_time = get_time(source_) + 1min;
  EXPECT_FALSE(follower_.skip_past(logged_time));
  EXPECT_TRUE(source_.skip_past(logged_time));
  advance_time(25ms);
  EXPECT_GT(get_time(follower_), logged_time);
  advance_time(200ms);
  EXPECT_TRUE(follower_.is_locked());
  EXPECT_EQ(follower_.get_bound().era, source_.get_bound().era);
  EXPECT_EQ(get_time(follower_), get_time(source_));
}

TEST_F(PairReferenceClockTest, FollowerStandsStillInsteadOfSteppingBack) {
  start_era();
  const auto now = contexts_[1].now;
  const auto time = get_time(follower_);
  follower_.receive_reply({rig_.get_sink(0), Incarnation(4), now},
                          {.prober = contexts_[1].incarnation,
                           .probe_sent_at = now,
                           .locked = true,
                           .received_at = time - 40ms,
                           .sent_at = time - 40ms,
                           .bound = source_.get_bound(),
                           .source = {fixtures::make_position(1, 9), Incarnation(4)}});
  EXPECT_EQ(follower_.to_show_time(now), time);
  EXPECT_EQ(follower_.to_show_time(now + 39ms), time);
  EXPECT_EQ(follower_.to_show_time(now + 41ms), time + 1ms);
  EXPECT_LE(follower_.to_local_time(time), now);
}

}  // namespace
}  // namespace cuelock
