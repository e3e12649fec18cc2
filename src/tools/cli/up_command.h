#pragma once

// The parts that `up` and `demo` share.

#include "cli/command.h"
#include "runtime/local_cluster.h"
#include "system/notifier.h"

namespace cuelock {

/// The URL has `token` only if standard output is a terminal, so that no log receives it.
[[nodiscard]] std::string format_console_url(const ClusterConfig& config, std::string_view token);

/// Starts `nodes`, prints their addresses, and reports each exit until `termination`.
[[nodiscard]] ExitStatus supervise_nodes(LocalCluster& cluster, const std::vector<NodeId>& nodes,
                                         const TerminationSignal& termination);

}  // namespace cuelock
