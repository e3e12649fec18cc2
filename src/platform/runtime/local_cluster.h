#pragma once

#include <sys/types.h>

#include <filesystem>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "system/worker_thread.h"

namespace cuelock {

struct LocalClusterOptions {
  /// The program that is run as `executable node DIR NAME`.
  std::filesystem::path executable = std::filesystem::read_symlink("/proc/self/exe");
  /// Empty, or one per endpoint. A node with a nonzero offset runs in a time namespace that adds
  /// it to CLOCK_MONOTONIC. The kernel rejects a negative offset that exceeds the uptime.
  std::vector<Duration> clock_offsets;
};

struct NodeExit {
  NodeId node;
  /// "exited with status 1" or "was killed by signal 9".
  std::string description;
  /// 0 after a signal.
  int exit_status = 0;
};

/// Runs nodes of a cluster as child processes, with their output appended to DIR/logs/NAME.log.
/// Children get no signal from the terminal, and the kernel kills them when this process ends for
/// any reason. Any thread may call any method.
class LocalCluster {
 public:
  /// Starts no node. Children inherit the cores and the priority of the constructing thread.
  explicit LocalCluster(ClusterConfig config, LocalClusterOptions options = {});
  /// Calls `stop_all_nodes`.
  ~LocalCluster();

  /// Starts the sinks last. Returns when the processes exist, not when the cluster is ready. Throws
  /// std::system_error if one cannot be started, for example without permission for a namespace.
  void start_nodes(std::span<const NodeId> nodes);
  void start_all_nodes();
  /// Requires that `node` has no process.
  void start_node(NodeId node);

  /// Does nothing if `node` has no process.
  void signal_node(NodeId node, int signal);
  /// Sends SIGKILL and waits until the process has ended. Does nothing if there is none.
  void kill_node(NodeId node);
  /// `kill_node`, then `start_node`.
  void restart_node(NodeId node);
  /// Terminates the sinks first, so that they log no blank tick, and then the others. Stopped
  /// processes are resumed, and those that ignore SIGTERM are killed after a timeout.
  void stop_all_nodes();

  /// The nodes that ended since the last call, other than by `kill_node` or `stop_all_nodes`.
  [[nodiscard]] std::vector<NodeExit> reap_exited_nodes();

  [[nodiscard]] std::optional<pid_t> get_pid(NodeId node) const;
  [[nodiscard]] std::filesystem::path get_log_path(NodeId node) const;
  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }

  /// Acts as a reboot would. `node` has no process.
  void remove_marker(NodeId node) const;
  /// The same for all nodes. Call it after `stop_all_nodes`.
  void remove_markers() const;

 private:
  void stop_nodes(std::span<const NodeId> nodes);
  void reap_node(NodeId node, Duration timeout);

  const ClusterConfig config_;
  const LocalClusterOptions options_;
  const std::vector<NodeId> endpoints_;
  mutable std::mutex mutex_;
  std::vector<std::optional<pid_t>> pids_;
  /// The parent-death signal is sent when the forking thread ends, so one thread forks all
  /// children.
  WorkerThread spawner_{"spawner"};
};

}  // namespace cuelock
