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
