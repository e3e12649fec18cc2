#pragma once

// Shows where the time of a cue goes. docs/results/slow-network.md explains the table.

#include "benchmark/results/rig_trace.h"

namespace cuelock {

/// The cues with one intended send time, all of which were acknowledged.
struct PhaseSample {
  ShowTime intended_at;
  /// Both are the maximum over the cues.
  ShowTime acknowledged_at;
  LogIndex index;
};

/// `samples` is in ascending order of `intended_at`. Fails if the traces cover none of them.
[[nodiscard]] Result<std::string> format_phase_table(const Rig& rig, const RigTrace& traces,
                                                     std::span<const PhaseSample> samples);

/// From the files of a stopped benchmark: its client history, frame logs and traces.
[[nodiscard]] Result<std::string> read_phase_table(const ClusterConfig& config);

}  // namespace cuelock
