#pragma once

// All that the adapters need of Asio, which is slow to compile.

#include <functional>
#include <memory>

#include "control/control_hub.h"

namespace cuelock {

/// Calls a handler on the control thread as long as a descriptor is readable. Other handlers run
/// between the calls. The handler may destroy the watch.
class ReadWatch {
 public:
  /// `descriptor` must stay open while the watch exists.
  ReadWatch(ControlHub& hub, int descriptor, std::function<void()> on_readable);
  ReadWatch(const ReadWatch&) = delete;
  ReadWatch& operator=(const ReadWatch&) = delete;
  ~ReadWatch();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// Runs `task` on the control thread. Any thread may call it.
void post_control_task(ControlHub& hub, std::function<void()> task);
/// Runs `task` now, and then on the control thread after each `interval`.
void repeat_control_task(ControlHub& hub, Duration interval, std::function<void()> task);

}  // namespace cuelock
