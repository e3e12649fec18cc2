#include "report/plot.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace cuelock::report {
namespace {

constexpr int kMaxTimeIntervalCount = 10;
constexpr int kMaxValueIntervalCount = 5;

/// 1, 2 or 5 times a power of ten, and at least 1.
double choose_value_step(double maximum) {
  constexpr int kRadix = 10;
  constexpr std::array kFactors{1, 2, 5};
  for (int exponent = 0;; ++exponent) {
    for (const int factor : kFactors) {
      const double step = factor * std::pow(kRadix, exponent);
      if (step * kMaxValueIntervalCount > maximum) return step;
    }
  }
}

Duration choose_time_step(Duration duration) {
  constexpr auto kSteps =
      std::to_array<Duration>({1s, 2s, 5s, 10s, 30s, 1min, 2min, 5min, 10min, 30min});
  for (const Duration step : kSteps) {
    if (step * kMaxTimeIntervalCount >= duration) return step;
  }
  return std::chrono::ceil<std::chrono::hours>(duration / kMaxTimeIntervalCount);
}

}  // namespace

double TimeAxis::get_position(ShowFrame frame) const {
  const auto frame_count = static_cast<double>(last_frame - first_frame + 1);
  return kPlotWidth * std::min(static_cast<double>(frame - first_frame) / frame_count, 1.0);
}

std::string TimeAxis::format_time(ShowFrame frame) const {
  const ShowFrame offset(std::max(frame, first_frame) - first_frame);
  const std::chrono::hh_mm_ss time(frame_rate.get_frame_start(offset).time_since_epoch());
  return fmt::format("{}:{:02}:{:02}", time.hours().count(), time.minutes().count(),
                     time.seconds().count());
}

std::vector<AxisMark> TimeAxis::list_marks() const {
  const Duration duration = (last_frame - first_frame) * frame_rate.get_period();
  const Duration step = choose_time_step(duration);
  std::vector<AxisMark> marks;
  for (Duration time{}; time <= duration; time += step) {
    const ShowFrame frame = first_frame + frame_rate.count_frames(time);
    marks.push_back({get_position(frame), format_time(frame)});
  }
  return marks;
}

Plot draw_plot(const TimeSeries& series, const TimeAxis& axis) {
  const double maximum = series.compute_total().max;
  const double step = choose_value_step(maximum);
  const int step_count = static_cast<int>(maximum / step) + 1;
  const auto get_y = [&](double value) {
    return kPlotHeight * (1 - (value / (step * step_count)));
  };

  Plot plot;
  for (int index = 0; index <= step_count; ++index) {
    plot.value_marks.push_back({get_y(index * step), fmt::to_string(index * step)});
  }
  ShowFrame frame = axis.first_frame;
  for (const SampleSummary& bucket : series.get_buckets()) {
    const double left = axis.get_position(frame);
    frame = frame + series.get_bucket_frames();
    if (bucket.count == 0) continue;
    // The last bucket may extend past the axis, and must stay visible.
    const double width =
        std::max(axis.get_position(frame) - left, kPlotWidth / TimeSeries::kMaxBucketCount);
    const auto format_bar = [&](double value) {
      return fmt::format("M{0:.2f} {1}V{2:.1f}h{3:.2f}V{1}z", left, kPlotHeight, get_y(value),
                         width);
    };
    plot.maximum_path += format_bar(bucket.max);
    plot.mean_path += format_bar(bucket.get_mean());
  }
  return plot;
}

}  // namespace cuelock::report
