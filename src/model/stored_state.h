#pragma once

#include "model/log.h"
#include "model/message.h"

namespace cuelock {

/// What a voter or the sink stores beside its entries.
struct HardState {
  Term term;
  /// The candidate process that got this voter's vote in `term` (0: none).
  Incarnation voted_for;
  /// Set by `cuelock init` and by readmission; cleared when the disk is found to have lost records.
  bool complete = false;
  ClockBound clock_bound;
  MuteState mute = MuteState::kOff;
  /// When this sink last executed a mute or restore, or 0. It is the maximum until a clock runs.
  ShowTime mute_time;

  bool operator==(const HardState&) const = default;
};

/// One atomic write. `slice` replaces every stored entry after `slice.previous`.
struct LogRecord {
  HardState hard_state;
  LogSlice slice;
  /// Makes the hashes of records written by different processes differ.
  Incarnation writer;
};

}  // namespace cuelock
