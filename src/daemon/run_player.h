#pragma once

#include "daemon/event_loop.h"

namespace cuelock {

/// Runs a player with its media until `loop` ends. `addresses` has those of the endpoints. Adds the
/// CPU time of decoding to `decode_cpu_time`.
[[nodiscard]] Result<> run_player(const ClusterConfig& config, NodeId id,
                                  std::span<const sockaddr_in> addresses, EventLoop& loop,
                                  Duration& decode_cpu_time);

}  // namespace cuelock
