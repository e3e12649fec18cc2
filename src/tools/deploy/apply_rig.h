#pragma once

#include "deploy/node_operations.h"
#include "deploy/rig_diff.h"

namespace cuelock {

/// Changes the `running` cluster to `diff.target`, and its show to the groups of `plan`. Each step
/// is derived from the state of the cluster, so a second call completes an interrupted one.
///
/// 1. A RigChange takes every surface that leaves, arrives or moves out of service.
/// 2. If surfaces are added, the voters and the sinks restart with them as pending. From then on,
///    each of them can process every id, and a second RigChange says so.
/// 3. Every host installs the layout, and the voters and the sinks restart with it.
/// 4. The show is loaded again if its groups or the meaning of "all" have changed.
/// 5. A RigChange admits the surfaces that arrive, and the players that depend on the change
///    restart.
[[nodiscard]] Result<> apply_rig(const ClusterConfig& running, const RigPlan& plan,
                                 const RigDiff& diff, bool may_restart_sole_sink,
                                 const ProgressHandler& report_progress);

}  // namespace cuelock
