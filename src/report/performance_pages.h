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
  /// Rotation has removed the first ticks, so an earlier page of this performance is more complete.
  bool partial = false;
  std::string html;
};

/// Verifies each performance that a stopped cluster recorded, or only the one with `number`. It
/// omits those whose every tick rotation has removed.
[[nodiscard]] Result<std::vector<PerformancePage>> render_performance_pages(
    const ClusterConfig& config, std::optional<std::int64_t> number);

}  // namespace cuelock
