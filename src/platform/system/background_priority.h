#pragma once

#include <cstdint>

namespace cuelock {

enum class BackgroundPriority : std::uint8_t {
  kLow,  ///< Below the protocol threads, but never starved.
  /// Only spare CPU and disk time. Such a thread shares no lock with the frame thread, and
  /// therefore does not log.
  kIdle,
};

/// Names the calling thread, and lowers its CPU and I/O priority.
void enter_background(const char* thread_name, BackgroundPriority priority);

}  // namespace cuelock
