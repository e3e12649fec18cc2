#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"
#include "benchmark/results/benchmark_result.h"
#include "runtime/local_cluster.h"

namespace cuelock {

/// The line that a node logs when it exits.
struct ExitUsage {
  Duration decode_cpu_time{};
  Duration total_cpu_time{};
  Duration uptime{};
};

/// The integer after the last occurrence of `key`.
[[nodiscard]] Result<std::int64_t> parse_last_field(std::string_view text, std::string_view key);
/// Parses the last usage line in `log`.
[[nodiscard]] Result<ExitUsage> parse_exit_usage(std::string_view log);

/// The mean fraction of one core that a player used apart from decoding, start-up included. The
/// cluster must have been stopped.
[[nodiscard]] double read_player_cpu_share(const LocalCluster& cluster);
/// The maximum over the players, which must be running. It comes from /proc, because the value of
/// getrusage(2) includes the parent's memory at the time of the fork.
[[nodiscard]] std::int64_t read_player_peak_rss_kb(const LocalCluster& cluster);
/// The current value. Every voter must be running.
[[nodiscard]] std::int64_t read_mean_voter_rss_kb(const LocalCluster& cluster);

/// The largest resident memory among the nodes of each role, at several times of a run.
class MemoryTrend {
 public:
  explicit MemoryTrend(const LocalCluster& cluster) : cluster_(cluster) { add_sample("start"); }

  /// Every node must be running.
  void add_sample(std::string_view time_name);
  [[nodiscard]] const std::vector<Figure>& list_figures() const { return figures_; }

 private:
  const LocalCluster& cluster_;
  std::vector<Figure> figures_;
};

struct CommandUsage {
  bool succeeded = false;
  Duration elapsed_time{};
  std::int64_t peak_rss_kb = 0;
};

/// Runs cuelock with `arguments`, and appends its output to logs/<first argument>.log.
[[nodiscard]] CommandUsage measure_command(const std::filesystem::path& cluster_directory,
                                           std::vector<std::string> arguments);

/// Measures the CPU share of a role, such as the leader, whose process can change.
class CpuMeter {
 public:
  /// Only the time between consecutive samples of the same process counts.
  void sample_process(std::optional<pid_t> pid);
  /// A fraction of one core.
  [[nodiscard]] double get_cpu_share() const;

 private:
  std::optional<pid_t> last_pid_;
  Duration last_cpu_time_{};
  LocalTime last_sampled_at_;
  Duration cpu_time_{};
  Duration elapsed_time_{};
};

}  // namespace cuelock
