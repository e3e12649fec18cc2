#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/state_fields.h"
#include "model/operation.h"
#include "model/playback_state.h"

namespace cuelock {

struct TimedRequest : ScheduledCue {
  /// The entry that fixed `key.frame`: the request's own, or the last Reschedule that covered it.
  LogIndex stamp_index;

  /// Empty for a projected cue.
  [[nodiscard]] SurfaceSet get_required_surfaces() const {
    return stamped ? stamped->get_required_surfaces() : SurfaceSet();
  }
  /// For wire/state_codec.h, which cannot reflect on a class with a base.
  auto tie_fields() { return std::tie<ScheduledCue, LogIndex>(*this, stamp_index); }
  [[nodiscard]] auto tie_fields() const {
    static_assert(sizeof(*this) == sizeof(ScheduledCue) + sizeof stamp_index);
    return std::tie<const ScheduledCue, const LogIndex>(*this, stamp_index);
  }
};

[[nodiscard]] TimedRequest make_timed_request(LogPosition position, StampedRequest stamped);

/// A Reschedule or an Outcome, and the index that it declares released.
struct Declaration {
  LogIndex index;
  LogIndex release_index;
  /// Set for an Outcome.
  std::optional<ShowFrame> settled_frame;

  [[nodiscard]] bool is_reschedule() const { return !settled_frame; }
};

/// The timed requests whose frames are not known to be final, in log order.
class RequestQueue {
 public:
  /// Adds a request or applies a Reschedule.
  std::optional<Declaration> read_entry(const LogEntry& entry, LogIndex index);
  std::optional<Declaration> read_entry(const Log& log, LogIndex index) {
    return read_entry(log.get_entry(index), index);
  }
  void apply_reschedule(const Reschedule& reschedule, LogIndex index);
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
  std::vector<TimedRequest> requests_;

  CUELOCK_STATE_FIELDS(requests_)
};

}  // namespace cuelock
