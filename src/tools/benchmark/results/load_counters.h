#pragma once

// Counters that are read before and after a load.

#include <cstdint>
#include <span>
#include <string_view>

namespace cuelock {

/// The sum of the samples of the metric `name`, over all labels, in the Prometheus text `metrics`.
[[nodiscard]] double sum_metric(std::string_view metrics, std::string_view name);

/// In the kernel's clock ticks.
struct CoreTimes {
  std::int64_t steal_time = 0;
  std::int64_t total_time = 0;
};

/// The sums over `cores` in the text of /proc/stat.
[[nodiscard]] CoreTimes parse_core_times(std::string_view statistics, std::span<const int> cores);
/// For the cores on which this thread may run.
[[nodiscard]] CoreTimes read_core_times();

}  // namespace cuelock
