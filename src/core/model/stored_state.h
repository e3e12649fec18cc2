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
  /// The sink's mute up to format version 3. SinkStore moves it to `registers`.
  MuteState unversioned_mute = MuteState::kOff;
  /// A record omits them if they are those of the previous record.
  OutputRegisters registers;
  /// The sink has presented no cue after this tick.
  std::optional<ShowFrame> checked_tick;
  /// Accepted fader moves that neither the log nor a majority of the voters had.
  Cue fader_moves;
  /// The sink's alarm, and the tick on which it last grew.
  RecentMisses misses;
  ShowFrame last_miss_tick;

  void apply_record(const HardState& next) {
    const auto previous = std::exchange(*this, next);
    if (!registers.table) registers = previous.registers;
  }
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
