#include <gtest/gtest.h>

#include "clock/reference_clock.h"
#include "support/core_fixtures.h"

namespace cuelock {
namespace {

class DowntimeTest : public testing::Test {
 protected:
  /// The stored limit is 70 s, or frame 4200. If `survivor_time` is set, the voters kept running.
  ReferenceClock start_clock(std::optional<ShowTime> marked_time,
                             std::optional<ShowTime> survivor_time) {
    ReferenceClock clock(context_, {.limit = ShowTime(70s)}, marked_time);
    for (int probe_count = 0; probe_count < 100 && !clock.is_running(); ++probe_count) {
      context_.now += 20ms;
      for (const NodeId voter : rig_.list_nodes(Role::kVoter)) {
        clock.receive_reply({voter, Incarnation(2), context_.now},
                            {.prober = context_.incarnation,
                             .probe_sent_at = context_.now,
                             .locked = survivor_time.has_value(),
                             .received_at = survivor_time.value_or(ShowTime()),
                             .sent_at = survivor_time.value_or(ShowTime()),
                             .recovery_state = RecoveryState::kAdmitted});
      }
      clock.poll();
    }
    EXPECT_TRUE(clock.is_running());
    return clock;
  }

  Rig rig_ = fixtures::make_rig();
  NodeContext context_{rig_, rig_.get_first_sink(), Incarnation(1)};
};

TEST_F(DowntimeTest, StartsAfterTheMarkedTickAndIsReportedOnce) {
  auto clock = start_clock(rig_.frame_rate.get_frame_start(ShowFrame(3701)), ShowTime(80s));
  EXPECT_EQ(clock.take_downtime(ShowFrame(4810)), (Downtime{1108, false}));
  EXPECT_EQ(clock.take_downtime(ShowFrame(4811)), Downtime());
}

TEST_F(DowntimeTest, StartsWithTheInheritedClockWithoutAMarker) {
  auto clock = start_clock(std::nullopt, ShowTime(80s + 5ms));
  EXPECT_EQ(clock.take_downtime(ShowFrame(4810)), (Downtime{9, false}));
}

TEST_F(DowntimeTest, StartsAfterTheLimitBeforeANewEra) {
  auto clock = start_clock(std::nullopt, std::nullopt);
  EXPECT_EQ(clock.take_downtime(ShowFrame(22'201)), (Downtime{18'000, true}));
}

TEST_F(DowntimeTest, LimitReplacesThePresentedTimeThatAnOldFormatLacks) {
  EXPECT_EQ(start_clock(std::nullopt, std::nullopt).get_bound().presented_time, ShowTime(70s));
}

TEST_F(DowntimeTest, ExcludesTheFramesThatTheLogHasReached) {
  auto clock = start_clock(ShowTime(60s), std::nullopt);
  ASSERT_TRUE(clock.skip_past(ShowTime(100s)));
  EXPECT_EQ(clock.take_downtime(ShowFrame(24'001)), (Downtime{18'000, true}));
}

}  // namespace
}  // namespace cuelock
