#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/operation.h"
#include "model/playback_state.h"

namespace cuelock {

/// What one node keeps of a timed request. Every player builds hundreds per burst, with cold
/// caches, so it usually owns no allocation.
struct TimedRequest : ScheduledCue {
  /// Keeps only the actions on `surfaces`.
  TimedRequest(LogPosition position, const StampedRequest& stamped, SurfaceRange surfaces);
  /// A cue with no action on this node's surfaces.
  TimedRequest(LogPosition position, ShowFrame frame)
      : ScheduledCue{{frame, position.index}, position.term}, stamp_index(position.index) {}

  /// The entry that fixed `key.frame`: the request's own, or the last Reschedule that covered it.
  LogIndex stamp_index;
  SurfaceSet required_surfaces;
  std::optional<CueKey> cancel_target;
};

/// The timed requests whose frames are not known to be final, in log order.
class RequestQueue {
 public:
  explicit RequestQueue(SurfaceRange surfaces);

  /// Adds a request or applies a Reschedule. Returns the operation unless it is a request.
  std::optional<Operation> read_entry(const Log& log, LogIndex index);
  /// Removes the requests up to `last`, and passes each to `consume`.
  void pop_requests(LogIndex last, const auto& consume) {
    auto request = requests_.begin();
    for (; request != requests_.end() && request->key.index <= last; ++request)
      consume(std::move(*request));
    requests_.erase(requests_.begin(), request);
  }
  void clear() { requests_.clear(); }

  [[nodiscard]] std::span<const TimedRequest> get_requests() const { return requests_; }

 private:
  void apply_reschedule(const Reschedule& reschedule, LogIndex index);

  SurfaceRange surfaces_;
  /// Cues whose summary has none of these bits are not decoded.
  std::uint64_t decode_mask_;
  std::vector<TimedRequest> requests_;
};

}  // namespace cuelock
