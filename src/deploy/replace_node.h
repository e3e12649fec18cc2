#pragma once

#include "deploy/node_operations.h"

namespace cuelock {

/// Moves `node` to `endpoint`, which is a spare or its own, and waits until it is in service there.
/// Repeating an interrupted call is safe. `config.hosts` must be current.
[[nodiscard]] Result<> replace_node(ClusterConfig config, NodeId node, NodeId endpoint,
                                    const ProgressHandler& report_progress);

}  // namespace cuelock
