#include "report/time_series.h"

#include <gmock/gmock.h>

#include "report/plot.h"

namespace cuelock::report {
namespace {

constexpr std::int64_t kThreeHourFrameCount = 648'000;

TEST(TimeSeries, KeepsOneOutlierOfAThreeHourShow) {
  const ShowFrame origin(1000);
  TimeSeries series(origin);
  for (std::int64_t offset = 0; offset < kThreeHourFrameCount; ++offset) {
    series.add_sample(origin + offset, offset == 5000 ? 40 : 1);
  }
  EXPECT_LE(std::ssize(series.get_buckets()), TimeSeries::kMaxBucketCount);
  EXPECT_EQ(series.get_buckets().at(5000 / series.get_bucket_frames()).max, 40);
  EXPECT_EQ(std::ranges::count(series.get_buckets(), 40, &SampleSummary::max), 1);
  EXPECT_EQ(series.compute_total().count, kThreeHourFrameCount);
  EXPECT_EQ(series.compute_total().sum, kThreeHourFrameCount + 39);
}

TEST(TimeSeries, CountsAnEarlierFrameInTheFirstBucket) {
  TimeSeries series(ShowFrame(10));
  series.add_sample(ShowFrame(7), 3);
  series.add_sample(ShowFrame(10), 5);
  ASSERT_EQ(series.get_buckets().size(), 1);
  EXPECT_EQ(series.get_buckets()[0].get_mean(), 4);
}

TEST(Plot, TimeMarksAreRoundAtAFractionalFrameRate) {
  const TimeAxis axis{ShowFrame(77), ShowFrame(77 + kThreeHourFrameCount), {60000, 1001}};
  const auto marks = axis.list_marks();
  ASSERT_EQ(marks.size(), 7);
  EXPECT_EQ(marks[1].label, "0:30:00");
  EXPECT_EQ(marks[6].label, "3:00:00");
}

TEST(Plot, BarsMatchTheAxes) {
  TimeSeries series((ShowFrame()));
  series.add_sample(ShowFrame(5), 1);
  series.add_sample(ShowFrame(5), 3);
  const Plot plot = draw_plot(series, {ShowFrame(), ShowFrame(9), {}});
  ASSERT_EQ(plot.value_marks.size(), 5);
  EXPECT_EQ(plot.value_marks[3].label, "3");
  EXPECT_EQ(plot.value_marks[3].position, 32.5);
  EXPECT_EQ(plot.maximum_path, "M460.00 130V32.5h92.00V130z");
  EXPECT_EQ(plot.mean_path, "M460.00 130V65.0h92.00V130z");
}

}  // namespace
}  // namespace cuelock::report
