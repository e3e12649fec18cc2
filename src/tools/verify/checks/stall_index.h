#pragma once

#include <vector>

#include "verify/evidence.h"

namespace cuelock::verify {

/// A stall delays a frame's records if it falls in the tick in which they are rendered, or in the
/// tick before, whose work is then still pending.
inline constexpr int kStallReachTicks = 2;

class StallIndex {
 public:
  explicit StallIndex(std::vector<TimeInterval> stalls);

  /// How much of `interval` lies in at least one stall.
  [[nodiscard]] Duration measure_overlap(TimeInterval interval) const;

 private:
  std::vector<TimeInterval> stalls_;  ///< Disjoint and ascending.
};

}  // namespace cuelock::verify
