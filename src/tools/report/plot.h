#pragma once

#include <string>
#include <vector>

#include "base/frame_rate.h"
#include "report/time_series.h"

namespace cuelock::report {

/// The plot area in page.mustache, whose origin is its top left corner.
inline constexpr double kPlotWidth = 920;
inline constexpr double kPlotHeight = 130;

struct AxisMark {
  double position = 0;
  std::string label;
};

/// The horizontal axis that all plots of a page share.
struct TimeAxis {
  ShowFrame first_frame;
  ShowFrame last_frame;
  FrameRate frame_rate;

  [[nodiscard]] double get_position(ShowFrame frame) const;
  /// H:MM:SS since `first_frame`.
  [[nodiscard]] std::string format_time(ShowFrame frame) const;
  [[nodiscard]] std::vector<AxisMark> list_marks() const;
};

struct Plot {
  /// SVG path data with one bar per bucket.
  std::string maximum_path;
  std::string mean_path;
  std::vector<AxisMark> value_marks;
};

/// The origin of `series` must be the first frame of `axis`.
[[nodiscard]] Plot draw_plot(const TimeSeries& series, const TimeAxis& axis);

}  // namespace cuelock::report
