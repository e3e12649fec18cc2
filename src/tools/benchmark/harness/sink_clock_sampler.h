#pragma once

#include <thread>

#include "benchmark/results/clock_offset.h"
#include "maintenance/maintenance_client.h"

namespace cuelock {

/// Compares this machine's CLOCK_MONOTONIC with a sink's, in which its frame log gives the start
/// of each tick. A thread repeats that, because two machines drift by milliseconds per minute.
class SinkClockSampler {
 public:
  /// Takes the first sample, or throws std::runtime_error. `config` must outlive the sampler.
  SinkClockSampler(const ClusterConfig& config, NodeId sink);

  /// Stops the thread and takes the last sample, or throws std::runtime_error.
  [[nodiscard]] ClockOffset finish_sampling();

 private:
  Result<> add_sample();

  const MaintenanceClient client_;
  /// Belongs to the thread while that runs.
  std::vector<OffsetSample> samples_;
  std::jthread thread_;
};

}  // namespace cuelock
