#pragma once

#include "model/node.h"

namespace cuelock {

/// Adapts the leader to sink pairs that often miss their cutoff.
///
/// Each release costs every sink several packets per surface, and a miss delays every unreleased
/// cue. While misses are frequent, the leader therefore stamps a stream only once per tick, and
/// allows it more time. See journal/paced-releases.md.
class ReleasePacer {
 public:
  explicit ReleasePacer(const NodeContext& context) : context_(context) {}

  void observe_miss();
  /// The time to allow from a stamp to its proposal. Null while batches need no pacing.
  [[nodiscard]] std::optional<Duration> get_budget() const;
  /// The queues that delay a proposal also delay its release, and there they would blank a tick.
  [[nodiscard]] Duration get_cutoff_advance() const;

 private:
  [[nodiscard]] Duration get_remaining_budget() const;

  const NodeContext& context_;
  LocalTime miss_time_ = kDistantPast;
  /// The budget decays linearly, and is zero from this time on.
  LocalTime zero_time_ = kDistantPast;
};

}  // namespace cuelock
