#include "benchmark/load/schedule.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "benchmark/test_rig.h"

namespace cuelock {
namespace {

TEST(Schedule, OffsetsCoverAllTickPhasesEvenly) {
  EXPECT_TRUE(rc::check([] {
    const auto count = *rc::gen::inRange(1, 1001);
    const Duration min_interval = *rc::gen::inRange(1, 1001) * 1ms;
    const auto period = FrameRate{.numerator = *rc::gen::inRange(24, 121)}.get_period();
    auto offsets = list_send_offsets(count, min_interval, period);
    RC_ASSERT(std::ssize(offsets) == count);
    RC_ASSERT((offsets.back() >= min_interval * (count - 1)));

    for (auto& offset : offsets) offset %= period;
    std::ranges::sort(offsets);
    for (int index = 0; index < count; ++index) {
      RC_ASSERT(offsets.at(index).count() == (period * index / count).count());
    }
  }));
}

TEST(Schedule, IntervalOfWholeTicksGrowsByOnePhaseStep) {
  EXPECT_THAT(list_send_offsets(4, 100ms, 20ms), testing::ElementsAre(0ms, 105ms, 210ms, 315ms));
  EXPECT_THAT(list_send_offsets(0, 100ms, 20ms), testing::IsEmpty());
}

/// The offset and the cue count of each submission.
using Shape = std::vector<std::pair<Duration, std::size_t>>;

Shape plan_two_bursts(Duration cue_interval, bool as_array) {
  Workload workload(make_test_rig(2), 1);
  const LoadPattern pattern{.burst_count = 2,
                            .burst_size = 2,
                            .burst_interval = 100ms,
                            .cue_interval = cue_interval,
                            .as_array = as_array};
  Shape shape;
  for (const auto& submission : plan_load(pattern, 20ms, workload)) {
    shape.emplace_back(submission.offset, submission.cues.size());
  }
  return shape;
}

TEST(Schedule, ArrayBurstIsOneSubmission) {
  EXPECT_EQ(plan_two_bursts(0ms, true), (Shape{{0ms, 2}, {110ms, 2}}));
}

TEST(Schedule, SeparateRequestsShareOneOffset) {
  EXPECT_EQ(plan_two_bursts(0ms, false), (Shape{{0ms, 1}, {0ms, 1}, {110ms, 1}, {110ms, 1}}));
}

TEST(Schedule, SpreadBurstSeparatesItsCues) {
  EXPECT_EQ(plan_two_bursts(5ms, false), (Shape{{0ms, 1}, {5ms, 1}, {110ms, 1}, {115ms, 1}}));
}

TEST(Schedule, BurstIsDividedEvenlyIntoArrays) {
  Workload workload(make_test_rig(2), 1);
  std::vector<std::size_t> sizes;
  for (const auto& submission :
       plan_load({.burst_size = 200, .as_array = true, .array_count = 6}, 20ms, workload)) {
    sizes.push_back(submission.cues.size());
  }
  EXPECT_EQ(sizes, (std::vector<std::size_t>{34, 33, 33, 34, 33, 33}));
}

TEST(Schedule, StreamIsSortedAndCoversItsDuration) {
  Workload workload(make_test_rig(2), 1);
  const auto submissions = plan_stream(1000, 1s, workload);
  ASSERT_EQ(submissions.size(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(submissions, {}, &Submission::offset));
  EXPECT_LT(submissions.front().offset, 10ms);
  EXPECT_GT(submissions.back().offset, 990ms);
  EXPECT_LE(submissions.back().offset, 1s);
}

TEST(Schedule, FastStreamIsSentAsArrays) {
  Workload workload(make_test_rig(2), 1);
  const auto submissions = plan_stream(14'000, 1s, workload);
  ASSERT_EQ(submissions.size(), 1400);
  for (const auto& submission : submissions) ASSERT_EQ(submission.cues.size(), 10);
}

}  // namespace
}  // namespace cuelock
