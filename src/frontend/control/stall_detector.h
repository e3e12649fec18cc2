#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "control/control_input.h"
#include "system/clock.h"

namespace cuelock {

/// Notices when the thread of an io_context has missed a sample.
class StallDetector {
 public:
  explicit StallDetector(boost::asio::io_context& context) : timer_(context) { schedule_sample(); }

  /// The arrival of a backlog whose last byte came at `time`.
  [[nodiscard]] Arrival get_arrival(LocalTime time) {
    take_sample();
    const auto stall = std::ranges::lower_bound(stalls_, time, {}, &Stall::end);
    return {time, stall == stalls_.end() ? Duration() : std::max(time - stall->start, Duration())};
  }

  [[nodiscard]] bool is_reading_backlog() {
    take_sample();
    return remaining_turn_count_ > 0;
  }

  [[nodiscard]] bool has_long_stall_since(LocalTime time) {
    take_sample();
    return time < long_stall_end_;
  }

 private:
  struct Stall {
    LocalTime start = kDistantPast;
    LocalTime end = kDistantPast;
  };

  static constexpr Duration kSampleInterval = 40ms;
  static constexpr Duration kMinStall = 2 * kSampleInterval;
  /// The turns of the event loop in which it accepts and reads a waiting connection.
  static constexpr int kBacklogTurnCount = 3;
  static constexpr std::size_t kMaxStallCount = 256;

  void take_sample() {
    const auto now = read_monotonic_clock();
    const auto previous_time = std::exchange(sample_time_, now);
    if (now - previous_time <= kMinStall) return;
    if (now - previous_time > kMaxInputStall) long_stall_end_ = now;
    // A stall that begins before the last backlog is read continues the last stall.
    if (std::exchange(remaining_turn_count_, kBacklogTurnCount) > 0) return;
    if (stalls_.size() == kMaxStallCount) stalls_.pop_front();
    stalls_.push_back({previous_time, kDistantFuture});
    extend_stall();
  }

  /// Until a backlog is read, new bytes can join it and give it their time.
  void extend_stall() {
    boost::asio::post(timer_.get_executor(), [this] {
      take_sample();
      if (--remaining_turn_count_ > 0) return extend_stall();
      stalls_.back().end = sample_time_;
    });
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
  /// In ascending order. The backlog of an earlier stall may still be unread.
  std::deque<Stall> stalls_;
  int remaining_turn_count_ = 0;
  LocalTime long_stall_end_ = kDistantPast;
};

}  // namespace cuelock
