#include "benchmark/harness/sink_clock_sampler.h"

#include "system/stop_wait.h"

namespace cuelock {
namespace {

constexpr Duration kClockSampleInterval = 2s;

}  // namespace

SinkClockSampler::SinkClockSampler(const ClusterConfig& config, NodeId sink)
    : client_(MaintenanceClient::create_for_node(config, sink)) {
  unwrap_result(add_sample());
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (!wait_for_stop(stop, kClockSampleInterval)) {
      // The interpolation spans a missing sample.
      std::ignore = add_sample();
    }
  });
}

ClockOffset SinkClockSampler::get_offset() const {
  const std::scoped_lock lock(samples_mutex_);
  return ClockOffset(samples_);
}

void SinkClockSampler::finish_sampling() {
  thread_ = {};
  std::ignore = add_sample();
}

Result<> SinkClockSampler::add_sample() {
  return client_.read_clock().map([&](const ClockReading& reading) {
    const std::scoped_lock lock(samples_mutex_);
    samples_.push_back(make_offset_sample(reading.sent_at, reading.time, reading.replied_at));
  });
}

}  // namespace cuelock
