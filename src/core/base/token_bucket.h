#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace cuelock {

/// A token bucket that gains a token per `interval` and holds `capacity`. It starts full. Work that
/// cannot wait overdraws it, by at most `capacity`.
class TokenBucket {
 public:
  TokenBucket(Duration interval, std::int64_t capacity)
      : interval_(interval), capacity_(capacity) {}

  /// When `count` tokens are available, or the bucket is full if it holds fewer.
  [[nodiscard]] LocalTime get_ready_time(std::int64_t count) const {
    return full_time_ - (interval_ * std::max<std::int64_t>(capacity_ - count, 0));
  }
  void take_tokens(LocalTime now, std::int64_t count) {
    full_time_ = std::min(std::max(full_time_, now) + (interval_ * count),
                          now + (2 * interval_ * capacity_));
  }

 private:
  Duration interval_;
  std::int64_t capacity_;
  LocalTime full_time_ = kDistantPast;
};

}  // namespace cuelock
