#pragma once

#include "model/node.h"

namespace cuelock {

/// Schedules the copies of a message until it is answered. The interval doubles after every second
/// copy, so that random loss costs little time and a silent receiver gets few packets.
class RetransmissionTimer {
 public:
  /// Returns whether to send now. After `timeout`, the previous copy is no longer in flight.
  [[nodiscard]] bool check_due(NodeContext& context, Duration timeout) {
    if (!context.check_interval(next_send_time_, timeout * (1 << (send_count_ / 2)))) return false;
    send_count_ = std::min(send_count_ + 1, 2 * kMaxDoublingCount);
    return true;
  }
  /// For a new message, which is due at once.
  void reset() { *this = {}; }

 private:
  static constexpr int kMaxDoublingCount = 2;

  LocalTime next_send_time_ = kDistantPast;
  int send_count_ = 0;
};

}  // namespace cuelock
