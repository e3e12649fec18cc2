#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class RigPowerLossTest : public Scenario, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    start_cluster(make_rig(GetParam(), 1));
    EXPECT_THAT(send_request(make_cue()), is_on_time());
  }

  /// Returns the show time between the last tick before the power loss and the first after it.
  Duration restore_power(Duration outage) {
    const auto tick = last_tick_;
    advance_time(outage);
    start_nodes(nodes_);
    advance_until([&] { return last_tick_ != tick; }, kRecoveryTimeout);
    EXPECT_GT(last_tick_, tick);
    return (last_tick_ - tick) * cluster_->get_rig().frame_rate.get_period();
  }

  void cut_power_after_unrecorded_run(Duration duration) {
    const auto content = get_disk(sink_).read_log();
    kill_nodes(voters_);
    get_disk(sink_).fail_writes(duration);
    advance_time(duration);
    EXPECT_EQ(blank_count_, 0);
    cut_power(nodes_);
    // A failed write may still have reached the disk.
    get_disk(sink_).replace_content(content);
  }

  void step_wall_clocks(const NodeList& nodes, Duration step) {
    for (const auto node : nodes) cluster_->get_host(node).step_wall_clock(step);
  }
};

INSTANTIATE_TEST_SUITE_P(VoterCount, RigPowerLossTest, testing::Values(1, 3, 5));

TEST_P(RigPowerLossTest, ShortOutageSkipsNoCueThatIsScheduledFiveSecondsAhead) {
  const auto reply = send_request(make_scheduled_cue(300));
  ASSERT_THAT(reply, is_on_time());
  cut_power(nodes_);
  EXPECT_LT(restore_power(200ms), 3s);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
  advance_until([&] { return last_tick_ == reply.assigned_frame; }, 5s);
  EXPECT_EQ(presented_record_.cue_sequence, 2);
}

TEST_P(RigPowerLossTest, ClockResumesAfterTenMinutesThatNoDiskHasRecorded) {
  cut_power_after_unrecorded_run(10min);
  EXPECT_LT(restore_power(200ms), 3s);
}

TEST_P(RigPowerLossTest, WallClockStepsBeforeTheOutageHaveNoEffect) {
  for (const auto step : {1h, -2h}) {
    step_wall_clocks(nodes_, step);
    advance_time(100ms);
    cut_power(nodes_);
    EXPECT_LT(restore_power(200ms), 3s);
  }
}

using WallClockMedianTest = RigPowerLossTest;

INSTANTIATE_TEST_SUITE_P(VoterCount, WallClockMedianTest, testing::Values(3, 5));

TEST_P(WallClockMedianTest, OneWrongWallClockHasNoEffect) {
  for (const auto step : {3600s, -10s}) {
    cut_power_after_unrecorded_run(20s);
    step_wall_clocks({sink_}, step);
    EXPECT_LT(restore_power(200ms), 3s);
    advance_time(kRecoveryTimeout);
  }
}

TEST_P(WallClockMedianTest, ClockPassesTenUnrecordedMinutesAlthoughDisksAreLost) {
  cut_power_after_unrecorded_run(10min);
  get_disk(sink_).replace_content({});
  for (std::size_t index = 0; index < voters_.size() / 2; ++index)
    get_disk(voters_[index]).replace_content({});
  EXPECT_LT(restore_power(200ms), 5min + 3s);
}

TEST_P(RigPowerLossTest, ClockSkipsFiveMinutesIfEveryWallClockWasReset) {
  cut_power_after_unrecorded_run(20s);
  step_wall_clocks(nodes_, -1000h);
  EXPECT_LT(restore_power(200ms), 5min);
}

TEST_P(RigPowerLossTest, ClockSkipsAtMostADayIfEveryWallClockIsYearsAhead) {
  cut_power(nodes_);
  step_wall_clocks(nodes_, 100'000h);
  EXPECT_LT(restore_power(200ms), 24h + 3s);
}

}  // namespace
}  // namespace cuelock::sim
