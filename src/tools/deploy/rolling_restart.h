#pragma once

#include "deploy/node_operations.h"

namespace cuelock {

using NodePredicate = std::function<bool(NodeId)>;

/// Restarts the processes of `endpoints` one at a time, the leader last, and stops at the first
/// that has no redundancy or does not return. A restarted process runs the installed program and
/// reads its directory again. A node for which `is_forced` holds needs no redundancy.
[[nodiscard]] Result<> restart_endpoints(const ClusterConfig& config, std::vector<NodeId> endpoints,
                                         const ProgressHandler& report_progress,
                                         const NodePredicate& is_forced = {});

}  // namespace cuelock
