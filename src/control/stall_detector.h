#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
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
    return time <= stall_end_;
  }

 private:
  static constexpr Duration kSampleInterval = 40ms;
  /// The turns of the event loop in which it accepts and reads a waiting connection.
  static constexpr int kBacklogTurnCount = 3;

  void take_sample() {
    const auto now = read_monotonic_clock();
    if (now - std::exchange(sample_time_, now) > kMaxInputStall) extend_stall(kBacklogTurnCount);
  }

  /// Until a backlog is read, new bytes can join it and give it their time.
  void extend_stall(int turn_count) {
    stall_end_ = turn_count > 0 ? kDistantFuture : read_monotonic_clock();
    if (turn_count > 0)
      boost::asio::post(timer_.get_executor(),
                        [this, turn_count] { extend_stall(turn_count - 1); });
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
