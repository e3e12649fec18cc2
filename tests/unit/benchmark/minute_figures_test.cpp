#include "benchmark/results/minute_figures.h"

#include <gmock/gmock.h>

#include "benchmark/test_rig.h"

namespace cuelock {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(MinuteFigures, AssignEachCueAndTickToOneMinute) {
  const LocalTime start(1h);
  const auto make_cue = [&](Duration offset, std::optional<ShowFrame> frame) {
    const LocalTime time = start + offset;
    return CueTimes{
        .intended_at = time, .sent_at = time, .acknowledged_at = time, .assigned_frame = frame};
  };
  const std::vector cues{make_cue(0s, ShowFrame(1)), make_cue(60s, ShowFrame(2)),
                         make_cue(70s, std::nullopt)};
  const TickSummaries ticks{{ShowFrame(0), {.nominal_start = start - 1ms, .defective = true}},
                            {ShowFrame(1), {.nominal_start = start + 40ms}},
                            {ShowFrame(2), {.nominal_start = start + 60200ms, .defective = true}}};
  const auto minutes = list_minute_figures(cues, ticks, {start, start + 70s}, make_test_rig(2));
  ASSERT_EQ(minutes.size(), 2);
  EXPECT_THAT(format_figures(minutes[0]),
              AllOf(HasSubstr("minute=1 cues=1 on_time_pct=100.00 worst_ms=40.0 unacked=0"),
                    HasSubstr("defects=0")));
  EXPECT_THAT(format_figures(minutes[1]),
              AllOf(HasSubstr("minute=2 cues=2 on_time_pct=0.00 worst_ms=200.0 unacked=1"),
                    HasSubstr("defects=1")));
}

}  // namespace
}  // namespace cuelock
