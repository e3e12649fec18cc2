#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace cuelock {

/// Limits the bytes in flight towards a TCP socket to what its link has carried in one round trip
/// plus kMaxQueueDelay. TCP would otherwise fill the queue of a switch port, and the show's
/// datagrams would wait behind it. journal/media-push.md has the measurements.
class ReceiveWindow {
 public:
  static constexpr Duration kMaxQueueDelay = 1ms;

  /// Call it before each read, with the size of that read. Throws std::system_error.
  void update_window(int socket, std::size_t byte_count);

 private:
  /// Since the first call.
  std::int64_t read_bytes_ = 0;
  /// At the last update.
  std::int64_t arrived_bytes_ = 0;
  std::optional<LocalTime> update_time_;
  Duration min_round_trip_ = Duration::max();
  /// In bytes. It only grows, because an idle source says nothing about the link.
  std::int64_t window_ = 0;
};

}  // namespace cuelock
