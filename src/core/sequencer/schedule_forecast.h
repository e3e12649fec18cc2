#pragma once

#include "sequencer/voter_state_machine.h"

namespace cuelock {

/// Whether `media` has every asset and position that `stamped` plays.
[[nodiscard]] bool can_play(const StampedRequest& stamped, const MediaSwitch& media);

/// The cues that will still be waiting once the logged requests have run. It executes them with the
/// timeline's own code, so whatever ends a chain there also does here. It copies the state
/// machine's schedule on first use, and is valid until the next Outcome or Reschedule.
class ScheduleForecast {
 public:
  /// `reschedule` is one that is being built for the undecided requests, or null.
  explicit ScheduleForecast(const VoterStateMachine& state_machine,
                            const Reschedule* reschedule = nullptr)
      : state_machine_(state_machine), reschedule_(reschedule) {}

  /// Bounds the waiting cues, and with them each node's memory, the size of a snapshot and the work
  /// of one frame. If the result is true, `stamped` must be logged.
  [[nodiscard]] bool reserve_capacity(const StampedRequest& stamped);
  /// Names a cue that would lose its asset if `media` were activated at `key`.
  [[nodiscard]] std::optional<std::string> find_dependent_cue(const MediaSwitch& media, CueKey key);

 private:
  /// Executes the requests below `key.index` up to `key.frame`. Returns false if nothing changed.
  bool advance_to(CueKey key);
  [[nodiscard]] std::size_t count_cues(ShowFrame frame) const;

  const VoterStateMachine& state_machine_;
  const Reschedule* reschedule_;
  CueSchedule schedule_{{}};
  /// Unset before the first use.
  std::optional<ShowFrame> frame_;
  std::size_t request_count_ = 0;
  /// An upper bound.
  std::optional<std::size_t> total_cost_;
  /// By frame, the reserved cues that `schedule_` does not have yet.
  std::map<ShowFrame, std::size_t> reserved_counts_;
};

}  // namespace cuelock
