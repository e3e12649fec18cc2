#include "benchmark/results/load_counters.h"

#include <fmt/core.h>

#include <array>
#include <fstream>
#include <numeric>
#include <sstream>

#include "runtime/scheduling.h"

namespace cuelock {

double sum_metric(std::string_view metrics, std::string_view name) {
  double sum = 0;
  std::istringstream lines{std::string(metrics)};
  for (std::string line; std::getline(lines, line);) {
    if (line.substr(0, line.find_first_of("{ ")) == name)
      sum += std::stod(line.substr(line.rfind(' ')));
  }
  return sum;
}

CoreTimes parse_core_times(std::string_view statistics, std::span<const int> cores) {
  CoreTimes times;
  for (const int core : cores) {
    const auto label = fmt::format("\ncpu{} ", core);
    const auto offset = statistics.find(label);
    if (offset == std::string_view::npos) continue;
    std::istringstream line{std::string(statistics.substr(offset + label.size()))};
    // user, nice, system, idle, iowait, irq, softirq, steal
    std::array<std::int64_t, 8> fields{};
    for (auto& field : fields) line >> field;
    times.steal_time += fields.back();
    times.total_time += std::reduce(fields.begin(), fields.end());
  }
  return times;
}

CoreTimes read_core_times() {
  std::ostringstream statistics;
  statistics << std::ifstream("/proc/stat").rdbuf();
  return parse_core_times(statistics.view(), list_allowed_cores());
}

}  // namespace cuelock
