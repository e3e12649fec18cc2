#pragma once

#include <map>

#include "model/operation.h"
#include "model/playback_state.h"

namespace cuelock {

/// Bounds the cues that wait for a future frame, and with them each node's memory and the size of
/// a snapshot. A cue counts until the frame that it was first stamped with, and a chain until its
/// nominal end.
class ScheduleBudget {
 public:
  [[nodiscard]] bool can_accept(const StampedRequest& stamped) const;
  void add_request(LogIndex index, const StampedRequest& stamped);
  /// Frees what a decided cancel or panic has removed.
  void apply_decision(LogIndex index, const StampedRequest& stamped);

 private:
  void remove_cue(CueKey key);

  std::map<CueKey, std::size_t> costs_;
  std::size_t total_cost_ = 0;
};

}  // namespace cuelock
