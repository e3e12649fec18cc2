#pragma once

#include "config/cluster_config.h"

namespace cuelock {

/// Runs one node in this process until SIGINT or SIGTERM. Returns an error for a bad configuration,
/// and throws if a device fails. Call it before starting any thread.
[[nodiscard]] Result<> run_node(const ClusterConfig& config, NodeId id);

}  // namespace cuelock
