#include "timecode/capture_clock.h"

namespace cuelock {
namespace {

constexpr Duration kMaxJitter = 25ms;
constexpr Duration kSettlingTime = 100ms;
/// An origin that moves back by more within kSettlingTime shows that the writer is catching up.
constexpr Duration kMaxSettlingGain = 5ms;

}  // namespace

std::optional<LocalTime> CaptureClock::observe_read(Duration position, LocalTime arrival) {
  const auto origin = arrival - position;
  if (!origin_ || abs(origin - *origin_) > kMaxJitter) {
    if (!candidate_origin_ || origin < *candidate_origin_ - kMaxSettlingGain ||
        origin > *candidate_origin_ + kMaxJitter) {
      candidate_origin_ = origin;
      candidate_time_ = arrival;
    }
    if (arrival - candidate_time_ < kSettlingTime) return std::nullopt;
  }
  candidate_origin_.reset();
  return origin_ = origin;
}

}  // namespace cuelock
