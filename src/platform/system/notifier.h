#pragma once

#include "base/time.h"
#include "system/file_descriptor.h"

namespace cuelock {

/// Blocks until `descriptor` is readable, and returns false if `timeout` expires first.
bool wait_until_readable(int descriptor, Duration timeout);

/// An eventfd with which any thread wakes an event loop.
class Notifier {
 public:
  Notifier();

  /// Makes the descriptor readable. Never blocks.
  void notify() const;
  /// Makes the descriptor unreadable, and returns whether a notification was pending.
  bool consume_notifications();
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

/// Ends the waits of background threads, on timers and on sockets.
class StopSignal {
 public:
  void request_stop() const { notifier_.notify(); }
  /// Waits up to `timeout`, and returns whether a stop was requested.
  [[nodiscard]] bool wait_for(Duration timeout) const {
    return wait_until_readable(notifier_.get_descriptor(), timeout);
  }
  [[nodiscard]] bool is_requested() const { return wait_for(0s); }
  /// Waits for poll(2) `events` on `descriptor`. Returns false on a timeout or a stop request.
  [[nodiscard]] bool wait_for_events(int descriptor, std::int16_t events, Duration timeout) const;
  [[nodiscard]] int get_descriptor() const { return notifier_.get_descriptor(); }

 private:
  Notifier notifier_;
};

/// Turns SIGINT, SIGTERM and, unless it is ignored, SIGHUP into a readable descriptor. It blocks
/// them for good in the calling thread and in later threads, so construct it before any thread.
class TerminationSignal {
 public:
  TerminationSignal();

  /// Waits up to `timeout`, and returns whether a signal has arrived since construction.
  [[nodiscard]] bool wait_for(Duration timeout) const {
    return wait_until_readable(descriptor_.get(), timeout);
  }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

}  // namespace cuelock
