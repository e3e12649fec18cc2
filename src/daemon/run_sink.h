#pragma once

#include "daemon/event_loop.h"

namespace cuelock {

/// Runs the sink with its disk, its frame log and its HTTP server until `loop` ends.
void run_sink(const ClusterConfig& config, const NodeConfig& node, EventLoop& loop);

}  // namespace cuelock
