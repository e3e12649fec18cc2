#pragma once

// The state and the messages that only a rig with sink pairs has.

#include <optional>

#include "base/time.h"
#include "model/doubt_list.h"
#include "model/rig.h"
#include "model/sink_round.h"

namespace cuelock {

/// A sink's part in its adopted round.
struct MemberState {
  /// See SinkMember::id.
  Incarnation id;
  LogPosition release;
  /// The entries between `release` and this position are undecided, and `doubts` has their frames.
  LogPosition held;
  DoubtList doubts;
  /// The arbiter's last proposal. It is final once `is_closed`.
  LogPosition proposal;
  bool is_closed = false;
  /// A sealed sink holds, proposes and latches nothing more in the round.
  bool is_sealed = false;

  bool operator==(const MemberState&) const = default;
};

/// Each change is stored before any message or output that depends on it.
struct MemberMarker {
  MemberState state;
  SinkRound round;
  /// The highest round that was sealed before this sink had adopted it.
  LogPosition promised_round;
  /// The last round in which it has merged the output registers of a member.
  LogPosition merged_round;
  /// A round permits one start of an era.
  bool has_started_era = false;

  /// Null unless the round names this process's marker.
  [[nodiscard]] const SinkMember* find_member(NodeId sink) const {
    const auto* member = round.find_member(sink);
    return member != nullptr && member->id == state.id ? member : nullptr;
  }
  bool operator==(const MemberMarker&) const = default;
};

/// Sink to sink, directly and sometimes also through a voter. It is a hold, a proposal, a latch or
/// a close, depending on the sender's role.
struct MemberUpdate {
  NodeId sender;
  NodeId receiver;
  LogPosition round;
  /// Set unless the receiver is known to have adopted `round`.
  std::optional<SinkRound> round_entry;
  MemberState state;
  /// The sender's surfaces permit a release up to here.
  LogIndex permitted_index;
  /// A receiver that knows more answers.
  bool is_repeat = false;
  /// Counts the sender's updates to `receiver`, which thereby notices a loss.
  std::int64_t sequence = 0;
  /// The sender has recently missed a direct update from `receiver`.
  bool requests_relay = false;
};

/// What the leader needs to open a round.
struct MemberReport {
  Incarnation id;
  LogPosition round;
  LogPosition promised_round;
  /// In `round`. The next two are set only then.
  bool is_sealed = false;
  LogPosition proposal;
  LogPosition held;
  /// It has the show time and follows the log.
  bool can_hold = false;
  /// It has found no node with the show time.
  bool needs_era = false;
  bool has_started_era = false;
  SinkEpoch asserted_epoch;
  /// A player has been asking this sink for the time, and has not supplied it.
  bool has_waiting_player = false;

  bool operator==(const MemberReport&) const = default;
};

/// From a voter to a sink, which returns it.
struct SinkProbe {
  Incarnation prober;
  LocalTime sent_at;
};

/// From a voter that probes the sinks to the other voters. Bit i denotes the sink with index i.
struct SinkObservation {
  /// Their answers are overdue, or have repeatedly been so.
  std::uint64_t silent_sinks = 0;
  LocalTime sent_at;
};

[[nodiscard]] inline bool has_sink(const Rig& rig, std::uint64_t sinks, NodeId sink) {
  return (sinks >> rig.get_sink_index(sink)) % 2 == 1;
}

}  // namespace cuelock
