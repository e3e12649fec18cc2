#pragma once

// Threads inherit the priority and the cores of the thread that starts them.

#include <cstdint>
#include <span>
#include <vector>

#include "config/cluster_config.h"

namespace cuelock {

/// SCHED_FIFO priorities, all below those of the kernel's interrupt threads (50).
enum class Priority : std::uint8_t {
  kNormal = 0,  ///< SCHED_OTHER
  /// Shares a queue's or the allocator's lock with a protocol thread, so other programs must not
  /// preempt it.
  kLogWriter = 5,
  kPlayer = 10,
  kVoter = 20,
  kLoadGenerator = 25,  ///< Consoles are separate machines, which no voter can preempt.
  kSink = 30,
  kStallProbe = 40,
};

/// Returns false and changes nothing where real-time scheduling is not permitted.
bool set_thread_priority(Priority priority);

/// The cores on which the calling thread may run, in ascending order.
[[nodiscard]] std::vector<int> list_allowed_cores();
void set_thread_cores(std::span<const int> cores);

/// On a machine that runs the whole rig, the core that the voters' disk threads use and the players
/// do not. A sync needs a kernel worker on its core, which any real-time thread there would delay.
[[nodiscard]] std::optional<int> find_disk_core(const ClusterConfig& config);

/// Gives the calling thread the priority of the node's role and, for a player with
/// `split_player_cores`, one half of the allowed cores. Call it before starting any thread.
void apply_node_scheduling(const ClusterConfig& config, NodeId node);

}  // namespace cuelock
