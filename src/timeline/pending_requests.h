#pragma once

#include <deque>
#include <vector>

#include "model/log.h"
#include "model/operation.h"

namespace cuelock {

struct PendingRequest {
  LogPosition position;
  StampedRequest stamped;
  /// The last Reschedule that covered this request, or 0.
  LogIndex reschedule_index;
};

/// Cues and cancels in log order, with the Reschedule entries that follow them applied.
using PendingRequests = std::deque<PendingRequest>;

/// Moves the requests that `reschedule` covers. Removes and returns those that it refuses.
std::vector<RefusedRequest> apply_reschedule(PendingRequests& requests,
                                             const Reschedule& reschedule, LogIndex index);

}  // namespace cuelock
