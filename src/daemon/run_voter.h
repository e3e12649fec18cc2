#pragma once

#include "daemon/event_loop.h"

namespace cuelock {

/// Runs a voter with its disk and its control protocols until `loop` ends.
void run_voter(const ClusterConfig& config, const NodeConfig& node, EventLoop& loop);

}  // namespace cuelock
