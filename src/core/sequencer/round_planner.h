#pragma once

// The leader's rules for the rounds of sink pairs, as pure functions. docs/internals/sink-pairs.md
// gives them, and spec/pair_release.pml checks them.

#include "sequencer/sink_report_table.h"

namespace cuelock {

/// What a voter knows of the sinks, apart from their reports.
struct SinkEvidence {
  /// SinkMonitor::get_verdict.
  SinkObservation verdict;
  /// Of a recent forced recovery, which declares the sinks off air that have been silent since.
  LocalTime force_time = kDistantPast;
  std::uint64_t unsteady_sinks = 0;
};

struct RoundInputs {
  const Rig& rig;
  LocalTime now;
  /// The last round in the leader's log, committed or not.
  const SinkRound& previous;
  /// The leader's current request. Only its answers are known to be later than `previous`.
  Round request_round;
  const SinkReportTable& reports;
  SinkEvidence evidence;
  const HostTable& hosts;
  SurfaceSet out_of_service;
  NodeId leader;
};

/// What the sealed sinks have said about the previous round.
struct SealResult {
  LogPosition release;
  /// Set if the arbiter and the witness are both lost: they released nothing above this index.
  std::optional<LogIndex> release_limit;
};

/// Why `previous` should end. The last one that applies counts.
enum class RoundChange : std::uint8_t {
  kNone,
  kAdmission,  ///< Or a better witness.
  kSuspicion,  ///< A member is silent, and may yet answer.
  kRequired,
  kClosed,  ///< By its arbiter.
};

[[nodiscard]] RoundChange find_round_change(const RoundInputs& inputs);
/// Whether opening a round requires that `sink` be sealed.
[[nodiscard]] bool needs_seal(NodeId sink, const RoundInputs& inputs);
/// Empty until the sinks that `needs_seal` names have answered.
[[nodiscard]] std::optional<SealResult> find_seal_result(const RoundInputs& inputs);
/// The members, roles, epochs and era of a round at `position`. It may have no member.
[[nodiscard]] SinkRound plan_round(LogPosition position, const RoundInputs& inputs);

}  // namespace cuelock
