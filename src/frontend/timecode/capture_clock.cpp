#include "timecode/capture_clock.h"

namespace cuelock {
namespace {

/// A pipe has 16 pages, and a write that does not fit the last one starts the next.
constexpr std::size_t kMinFullPipeBytes = 32'768;
constexpr Duration kMaxJitter = 25ms;
constexpr Duration kSettlingTime = 100ms;

}  // namespace

std::optional<LocalTime> CaptureClock::observe_read(std::size_t byte_count, Duration position,
                                                    LocalTime arrival) {
  const auto origin = arrival - position;
  const bool stepped = abs(origin - origin_.value_or(origin)) > kMaxJitter;
  if (stepped && (settling_ || byte_count >= kMinFullPipeBytes))
    settling_end_ = arrival + kSettlingTime;
  settling_ = arrival < settling_end_;
  if (stepped || !settling_) origin_ = origin;
  return settling_ ? std::nullopt : origin_;
}

}  // namespace cuelock
