#include "system/clock_history.h"

#include <algorithm>

namespace cuelock {
namespace {

/// Long enough to measure a rate with readings that are a few microseconds off.
constexpr Duration kMinReadingInterval = 10ms;
constexpr std::size_t kMaxReadingCount = 256;
/// The kernel's limits for the tick length and the frequency, with a margin.
constexpr double kMaxSlew = 0.11;

Duration multiply_duration(Duration duration, double factor) {
  return std::chrono::round<Duration>(duration * factor);
}

}  // namespace

void ClockHistory::add_readings(const ClockReadings& readings) {
  if (readings_.size() > 1 && readings_[0].raw - readings_[1].raw < kMinReadingInterval)
    readings_.pop_front();
  readings_.push_front(readings);
  if (readings_.size() > kMaxReadingCount) readings_.pop_back();
}

double ClockHistory::get_rate(std::size_t index, std::size_t interval_count) const {
  const auto& end = readings_[index];
  const auto& start = readings_[std::min(index + interval_count, readings_.size() - 1)];
  if (end.raw == start.raw || end.slewed == start.slewed) return 1;
  return 1.0 * (end.slewed - start.slewed) / (end.raw - start.raw);
}

LocalTime ClockHistory::to_raw_time(WallTime time) const {
  for (std::size_t index = 0; index + 1 < readings_.size(); ++index) {
    const auto& end = readings_[index];
    const auto& start = readings_[index + 1];
    const auto length = end.slewed - start.slewed;
    // The two candidates differ if the wall clock stepped in this interval.
    auto elapsed = Duration::min();
    for (const auto candidate : {time - start.wall, length - (end.wall - time)}) {
      if (candidate <= length) elapsed = std::max(elapsed, candidate);
    }
    if (elapsed < Duration()) continue;
    // The rate of the previous interval may have lasted until `time`.
    const auto rate = std::min(get_rate(index), get_rate(index + 1));
    return std::min(start.raw + multiply_duration(elapsed, 1 / rate),
                    end.raw - multiply_duration(length - elapsed, 1 / (1 + kMaxSlew)));
  }
  return get_latest().raw - std::max(get_latest().wall - time, Duration());
}

Duration ClockHistory::to_kernel_timeout(Duration duration) const {
  return multiply_duration(duration, std::clamp(get_rate(0, 2), 1 - kMaxSlew, 1.0));
}

}  // namespace cuelock
