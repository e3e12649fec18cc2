#include "verify/checks/stall_index.h"

#include <algorithm>

namespace cuelock::verify {

StallIndex::StallIndex(std::vector<TimeInterval> stalls) {
  std::ranges::sort(stalls, {}, &TimeInterval::start);
  for (const TimeInterval& stall : stalls) {
    if (stalls_.empty() || stall.start > stalls_.back().end) stalls_.push_back(stall);
    stalls_.back().end = std::max(stalls_.back().end, stall.end);
  }
}

Duration StallIndex::measure_overlap(TimeInterval interval) const {
  Duration overlap{};
  for (auto stall = std::ranges::upper_bound(stalls_, interval.start, {}, &TimeInterval::end);
       stall != stalls_.end() && stall->start < interval.end; ++stall) {
    overlap += std::min(stall->end, interval.end) - std::max(stall->start, interval.start);
  }
  return overlap;
}

}  // namespace cuelock::verify
