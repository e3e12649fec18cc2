#pragma once

#include <mutex>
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

  /// From the samples so far.
  [[nodiscard]] ClockOffset get_offset() const;
  /// Stops the thread, and takes a last sample if the sink answers.
  void finish_sampling();

 private:
  Result<> add_sample();

  const MaintenanceClient client_;
  mutable std::mutex samples_mutex_;
  std::vector<OffsetSample> samples_;
  std::jthread thread_;
};

}  // namespace cuelock
