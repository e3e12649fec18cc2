#pragma once

// A bounded copy of a process's log, for `cuelock logs`. The journal is not readable by the node's
// user, and a buffer in memory would lose the lines before a crash.

#include <spdlog/common.h>

#include "config/cluster_config.h"
#include "transfer/secure_stream.h"

namespace cuelock {

/// Throws spdlog::spdlog_ex if the file cannot be opened.
[[nodiscard]] spdlog::sink_ptr open_recent_log(const ClusterConfig& config,
                                               const NodeConfig& endpoint);

/// The reply to MaintenanceVerb::kReadLog: one message, with the oldest line first.
void send_recent_log(SecureStream& stream, const ClusterConfig& config, const NodeConfig& endpoint);

}  // namespace cuelock
