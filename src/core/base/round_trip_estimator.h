#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "base/time.h"

namespace cuelock {

/// The smoothed round trip to one peer and its mean deviation, with the gains of RFC 6298.
class RoundTripEstimator {
 public:
  void add_sample(Duration round_trip) {
    round_trip = std::clamp(round_trip, Duration(), kMaxSample);
    if (!smoothed_) {
      smoothed_ = round_trip;
      deviation_ = round_trip / 2;
      return;
    }
    deviation_ += (std::chrono::abs(*smoothed_ - round_trip) - deviation_) / 4;
    *smoothed_ += (round_trip - *smoothed_) / 8;
  }

  /// 0 before the first sample.
  [[nodiscard]] Duration get_round_trip() const { return smoothed_.value_or(Duration()); }
  /// The time after which a message counts as lost. It is at least `minimum`.
  [[nodiscard]] Duration get_timeout(Duration minimum) const {
    return std::max(minimum, get_round_trip() + (4 * deviation_));
  }

 private:
  /// A longer sample measures a stall of the peer, which must not delay repairs afterwards.
  static constexpr Duration kMaxSample = 25ms;

  std::optional<Duration> smoothed_;
  Duration deviation_{};
};

}  // namespace cuelock
