#pragma once

#include <mutex>

#include "config/cluster_config.h"

namespace cuelock {

/// Follows nodes that have moved since the cluster directory last heard of them. Thread-safe.
class NodeLocator {
 public:
  explicit NodeLocator(const ClusterConfig& config) : config_(config), hosts_(config.hosts) {}

  /// The endpoint that runs `node`, as far as is known.
  [[nodiscard]] const NodeConfig& locate_node(NodeId node);
  /// Asks the spares where `node` is, but at most once per second for all nodes together.
  void refresh_location(NodeId node);

 private:
  const ClusterConfig& config_;
  std::mutex mutex_;
  HostTable hosts_;
  LocalTime next_refresh_time_ = kDistantPast;
};

}  // namespace cuelock
