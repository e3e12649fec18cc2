#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "verify/report.h"

namespace cuelock {

struct PerformancePage {
  RecordedPerformance performance;
  VerificationReport verification;
  std::string html;
};

/// Verifies each performance that a stopped cluster recorded, or only the one with `number`. It
/// omits those whose every tick is in frame logs that were rotated or are on a replaced sink.
[[nodiscard]] Result<std::vector<PerformancePage>> render_performance_pages(
    const ClusterConfig& config, std::optional<std::int64_t> number);

}  // namespace cuelock
