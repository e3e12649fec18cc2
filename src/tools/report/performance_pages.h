#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "verify/report.h"

namespace cuelock {

struct PerformancePage {
  RecordedPerformance performance;
  bool passed = false;
  bool incomplete = false;
  /// If true, an earlier page of this performance may have ticks that this one lacks.
  bool lacks_earlier_frame_logs = false;
  MissFigures misses;
  std::string html;
};

/// Verifies each performance that a stopped cluster recorded, or only the one with `number`. It
/// omits those whose every tick is in frame logs that were rotated or are on a replaced sink.
[[nodiscard]] Result<std::vector<PerformancePage>> render_performance_pages(
    const ClusterConfig& config, std::optional<std::int64_t> number);

}  // namespace cuelock
