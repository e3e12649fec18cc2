#include "cuelist/timecode_tracker.h"

#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace cuelock::sim {
namespace {

TEST(TimecodeTrackerTest, NewEraDiscardsOnlyRollingReadings) {
  const auto rig = make_rig(3, 1);
  NodeContext context{rig};
  TimecodeTracker tracker(context);
  context.now += 10s;
  for (std::int64_t frame = 1; frame <= 3; ++frame) {
    const Timecode timecode{TimecodeRate::k25, frame};
    const ShowTime time(frame * 40ms);
    tracker.receive_report({}, {{.source = "rolling", .timecode = timecode}, time});
    tracker.receive_report({},
                           {{.source = "stopped", .timecode = timecode, .rolling = false}, time});
  }
  tracker.observe_era({});
  ASSERT_EQ(tracker.get_estimate("rolling").state, TimecodeState::kRolling);

  tracker.observe_era(ShowTime(1ms));
  EXPECT_EQ(tracker.get_estimate("rolling").state, TimecodeState::kLost);
  EXPECT_FALSE(tracker.is_lost("rolling")) << "the chase must continue until the next reading";
  EXPECT_EQ(tracker.get_estimate("stopped").state, TimecodeState::kStopped);
}

}  // namespace
}  // namespace cuelock::sim
