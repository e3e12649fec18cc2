#pragma once

#include "config/cluster_config.h"

namespace cuelock {

enum class StopReason : std::uint8_t { kSignal, kRestartRequest, kShutdownRequest };

/// Runs whichever node is assigned to `endpoint` in this process, until SIGINT, SIGTERM or a
/// request to stop. Returns an error for a bad configuration, and throws if a device fails. Call it
/// before starting any thread.
[[nodiscard]] Result<StopReason> run_endpoint(ClusterConfig config, const NodeConfig& endpoint);

}  // namespace cuelock
