#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

/// The rig restarts at tick 133, and is muted from then on.
class RigRestart : public VerifierFixture {
 protected:
  void SetUp() override {
    sink_runs[133] = SinkMarker::kKept;
    for (int tick = 133; tick <= kLastTick; ++tick) ticks.at(tick).muted = true;
  }

  std::int64_t count_blank_ticks() {
    expect_violations({});
    return report.ticks.defects_outside_stalls.blank;
  }
};

TEST_F(RigRestart, MutedTicksBeforeASurfacesFirstFrameAreStartUp) {
  remove_records(133, 136, 1);
  EXPECT_EQ(count_blank_ticks(), 0);
  EXPECT_EQ(report.ticks.startup_tick_count, 4);
  EXPECT_EQ(report.ticks.dark_interval_count, 0);
}

TEST_F(RigRestart, StartUpEndsWithTheMute) {
  remove_records(133, 136, 1);
  ticks.at(135).muted = false;
  EXPECT_EQ(count_blank_ticks(), 2);
}

TEST_F(RigRestart, StartUpEndsWithTheSurfacesFirstFrame) {
  remove_records(135, 136, 1);
  EXPECT_EQ(count_blank_ticks(), 2);
}

TEST_F(RigRestart, UnmutedSinkHasNoStartUp) {
  ticks.at(133).muted = false;
  remove_records(133, 136, 1);
  EXPECT_EQ(count_blank_ticks(), 4);
}

TEST_F(RigRestart, BlankTicksBeforeItAreAShutdownOnlyAfterThePerformance) {
  remove_records(131, 132, 1);
  EXPECT_EQ(count_blank_ticks(), 2);
  append_transport("end", {.verb = TransportVerb::kEndPerformance}, 125);
  EXPECT_EQ(count_blank_ticks(), 0);
}

TEST_F(RigRestart, BlankTicksThatStartInThePerformanceAreNoShutdown) {
  for (const int surface : {0, 1}) remove_records(123, 132, surface);
  append_transport("end", {.verb = TransportVerb::kEndPerformance}, 125);
  EXPECT_EQ(count_blank_ticks(), 10);
}

}  // namespace
}  // namespace cuelock
