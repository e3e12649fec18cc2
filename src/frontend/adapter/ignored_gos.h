#pragma once

#include <deque>
#include <functional>

#include "model/arrival.h"

namespace cuelock {

/// The latest GOs of lighting consoles for cues that this voter's show lacks. That show may be
/// outdated, so they are translated again if a load turns out to have preceded them.
class IgnoredGos {
 public:
  /// Translates one GO with the current show and, if that has the cue, submits it.
  using Retry = std::function<bool(Arrival)>;

  void add_go(Arrival arrival, Retry retry);
  /// The GOs so far must not run after this command. They can still be reported as lost.
  void observe_command() { ++command_count_; }
  /// Retries the GOs that arrived after `load_time`, until their Retry returns true.
  void observe_show(LocalTime load_time);

 private:
  struct IgnoredGo {
    Arrival arrival;
    Retry retry;
    std::int64_t command_count = 0;
  };

  std::deque<IgnoredGo> gos_;
  std::int64_t command_count_ = 0;
};

}  // namespace cuelock
