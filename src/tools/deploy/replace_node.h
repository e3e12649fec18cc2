#pragma once

#include "deploy/node_operations.h"

namespace cuelock {

/// Fails if a surface would go blank when the current process of `node` is shut out.
[[nodiscard]] Result<> check_replaceable(const ClusterClient& client, const Rig& rig,
                                         VoterSet healthy_voters, NodeId node);

/// Moves `node` to `endpoint`, which is a spare or its own, and waits until it is in service there.
/// Repeating an interrupted call is safe. `config.hosts` must be current.
[[nodiscard]] Result<> replace_node(ClusterConfig config, NodeId node, NodeId endpoint,
                                    const ProgressHandler& report_progress);

}  // namespace cuelock
