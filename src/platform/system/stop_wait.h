#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/time.h"

namespace cuelock {

/// Returns whether a stop was requested before `timeout` expired.
[[nodiscard]] inline bool wait_for_stop(const std::stop_token& stop, Duration timeout) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return std::condition_variable_any().wait_for(lock, stop, timeout,
                                                [&] { return stop.stop_requested(); });
}

}  // namespace cuelock
