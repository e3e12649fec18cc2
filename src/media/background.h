#pragma once

// Support for the threads that verify, transfer and stage media.

#include <cstdint>

#include "system/notifier.h"

namespace cuelock {

enum class BackgroundPriority : std::uint8_t {
  kLow,  ///< Below the protocol threads, but never starved.
  /// Only spare CPU and disk time. Such a thread shares no lock with the frame thread, and
  /// therefore does not log.
  kIdle,
};

/// Names the calling thread, and lowers its CPU and I/O priority.
void enter_background(const char* thread_name, BackgroundPriority priority);

/// Ends the waits of background threads, on timers and on sockets.
class StopSignal {
 public:
  void request_stop() const { notifier_.notify(); }
  /// Waits up to `timeout`, and returns whether a stop was requested.
  [[nodiscard]] bool wait_for(Duration timeout) const {
    return wait_until_readable(get_descriptor(), timeout);
  }
  [[nodiscard]] bool is_requested() const { return wait_for(0s); }
  /// Waits for poll(2) `events` on `descriptor`. Returns false on a timeout or a stop request.
  [[nodiscard]] bool wait_for_events(int descriptor, std::int16_t events, Duration timeout) const;

 private:
  [[nodiscard]] int get_descriptor() const { return notifier_.get_descriptor(); }

  Notifier notifier_;
};

}  // namespace cuelock
