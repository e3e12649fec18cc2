#pragma once

// Operations on many processes at once.

#include "config/cluster_config.h"

namespace cuelock {

struct ShutdownResult {
  std::size_t stopped_count = 0;
  /// Each names an endpoint that may still be running.
  std::vector<Error> errors;
};

/// Ends the process of every endpoint, and waits for that. The sinks are first, so that they record
/// no blank tick.
[[nodiscard]] ShutdownResult shut_down_rig(const ClusterConfig& config);

struct MergedLogs {
  /// In the order of their hosts' wall clocks.
  std::vector<std::string> lines;
  std::vector<Error> errors;
};

/// The last `line_count` lines of each of `endpoints`.
[[nodiscard]] MergedLogs fetch_recent_logs(const ClusterConfig& config,
                                           std::span<const NodeId> endpoints,
                                           std::size_t line_count);

}  // namespace cuelock
