#pragma once

#include <deque>

#include "base/time.h"

namespace cuelock {

/// Simultaneous readings of CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC and CLOCK_REALTIME. A time service
/// slews the last two together, by up to 10%, and steps the last.
struct ClockReadings {
  LocalTime raw;
  Duration slewed{};
  WallTime wall;
};

/// Recent readings, which relate the kernel's timers and timestamps to the raw clock.
class ClockHistory {
 public:
  explicit ClockHistory(const ClockReadings& first) : readings_{first} {}

  void add_readings(const ClockReadings& readings);
  [[nodiscard]] const ClockReadings& get_latest() const { return readings_.front(); }

  /// When the wall clock read `time`. If a step or a change of the slew leaves a choice, the result
  /// is the latest: a late arrival time widens a clock sample's bound, but an early one breaks it.
  [[nodiscard]] LocalTime to_raw_time(WallTime time) const;
  /// A kernel timeout that lasts at most `duration` at the current slew.
  [[nodiscard]] Duration to_kernel_timeout(Duration duration) const;

 private:
  /// Slewed nanoseconds per raw nanosecond, over the `interval_count` intervals before `index`.
  [[nodiscard]] double get_rate(std::size_t index, std::size_t interval_count = 1) const;

  /// Newest first. All but the first two are at least kMinReadingInterval apart.
  std::deque<ClockReadings> readings_;
};

}  // namespace cuelock
