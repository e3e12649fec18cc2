#pragma once

#include <future>
#include <stop_token>
#include <vector>

#include "config/cluster_config.h"

namespace cuelock {

/// Makes every node of a running rig trace, with one connection and one thread for each.
class RigTracer {
 public:
  /// `config` must outlive the tracer.
  explicit RigTracer(const ClusterConfig& config);
  RigTracer(const RigTracer&) = delete;
  RigTracer& operator=(const RigTracer&) = delete;
  ~RigTracer() { stop_.request_stop(); }

  /// Ends the traces, and writes each to its node's data directory in `recording`. Throws
  /// std::runtime_error if a node has delivered none.
  void write_traces(const ClusterConfig& recording);

 private:
  std::stop_source stop_;
  /// Parallel to ClusterConfig::nodes.
  std::vector<std::future<Result<std::string>>> traces_;
};

}  // namespace cuelock
