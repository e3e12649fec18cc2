#pragma once

#include "daemon/event_loop.h"

namespace cuelock {

/// Runs a voter with its disk and its control protocols until `loop` ends.
void run_voter(const ClusterConfig& config, const NodeConfig& node, EventLoop& loop);

/// Runs the sink with its disk, its frame log and its HTTP server until `loop` ends.
/// `needs_stored_log` tells the next call to wait for the disk, however long a read takes.
void run_sink(const ClusterConfig& config, const NodeConfig& node, EventLoop& loop,
              bool& needs_stored_log);

/// Runs a player with its media until `loop` ends. Adds the CPU time of decoding to
/// `decode_cpu_time`.
[[nodiscard]] Result<> run_player(const ClusterConfig& config, NodeId id,
                                  const EndpointResolver& resolver, EventLoop& loop,
                                  Duration& decode_cpu_time);

}  // namespace cuelock
