#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"
#include "runtime/local_cluster.h"

namespace cuelock {

/// The line that a node logs when it exits.
struct ExitUsage {
  Duration decode_cpu_time{};
  Duration total_cpu_time{};
  Duration uptime{};
  std::int64_t peak_rss_kb = 0;
};

/// Parses the last usage line in `log`.
[[nodiscard]] Result<ExitUsage> parse_exit_usage(std::string_view log);

struct PlayerUsage {
  /// The maximum over the players.
  std::int64_t peak_rss_kb = 0;
  /// The mean fraction of one core that a player used apart from decoding, start-up included.
  double cpu_share = 0;
};

/// Reads the logs of a stopped cluster.
[[nodiscard]] Result<PlayerUsage> read_player_usage(const LocalCluster& cluster);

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
