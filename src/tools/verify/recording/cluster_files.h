#pragma once

// Reads the cue logs and the frame logs of a cluster directory.

#include <functional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "storage/frame_log_format.h"
#include "verify/evidence.h"

namespace cuelock {

/// One message for each damaged part of a file whose other parts were read.
using DamageList = std::vector<std::string>;

/// A damaged log contributes the entries before the damage.
[[nodiscard]] Result<ClusterLogs> read_cluster_logs(const ClusterConfig& config,
                                                    DamageList& damage);

/// Fails in a directory that has no frame log, such as the operator's.
[[nodiscard]] Result<> require_frame_logs(const ClusterConfig& config);

using TickHandler = std::function<void(const RecordedTick& recorded, bool first_of_sink_run)>;

/// Passes every readable tick to `handle_tick`. Ticks in damaged bytes count as dropped.
[[nodiscard]] Result<> read_frame_logs(const ClusterConfig& config, const TickHandler& handle_tick,
                                       DamageList& damage);

}  // namespace cuelock
