#pragma once

#include <vector>

#include "verify/evidence.h"

namespace cuelock::verify {

class StallIndex {
 public:
  explicit StallIndex(std::vector<TimeInterval> stalls);

  /// How much of `interval` lies in at least one stall.
  [[nodiscard]] Duration measure_overlap(TimeInterval interval) const;

 private:
  std::vector<TimeInterval> stalls_;  ///< Disjoint and ascending.
};

}  // namespace cuelock::verify
