#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "control/control_input.h"
#include "system/clock.h"

namespace cuelock {

/// Notices when the thread of an io_context has not run for kMaxInputStall.
class StallDetector {
 public:
  explicit StallDetector(boost::asio::io_context& context) : timer_(context) { schedule_sample(); }

  [[nodiscard]] bool precedes_stall_end(LocalTime time) {
    take_sample();
    // Until a backlog has been read, new bytes can join it.
    return time <= stall_end_ + kSampleInterval;
  }

 private:
  static constexpr Duration kSampleInterval = 40ms;

  void take_sample() {
    const auto now = read_monotonic_clock();
    if (now - std::exchange(sample_time_, now) > kMaxInputStall) stall_end_ = now;
  }

  void schedule_sample() {
    timer_.expires_after(kSampleInterval);
    timer_.async_wait([this](boost::system::error_code error) {
      if (error) return;
      take_sample();
      schedule_sample();
    });
  }

  boost::asio::steady_timer timer_;
  LocalTime sample_time_ = read_monotonic_clock();
  LocalTime stall_end_ = kDistantPast;
};

}  // namespace cuelock
