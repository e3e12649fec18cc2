#pragma once

// The membership of a rig with sink pairs; docs/internals/sink-pairs.md has the protocol.

#include <algorithm>
#include <vector>

#include "model/log.h"

namespace cuelock {

/// The position of the last round that removed a member of a pair. A display ignores the outputs
/// below the highest one that either of its sinks has asserted.
using SinkEpoch = LogPosition;

struct SinkMember {
  NodeId sink;
  /// The incarnation that created the sink's marker. It changes only if the marker is lost.
  Incarnation id;
  /// The round since which `id` has been a member without a gap.
  LogPosition joined_round;
  bool operator==(const SinkMember&) const = default;
};

/// What a Reschedule says about the sinks. Rounds compare by `position`.
struct SinkRound {
  /// Of the Reschedule. Zero before the first round.
  LogPosition position;
  std::vector<SinkMember> members;  ///< In ascending order of `sink`.
  /// The arbiter proposes releases and is the source of the clock; the witness latches them. They
  /// are the same only for a sole member.
  NodeId arbiter;
  NodeId witness;
  std::vector<SinkEpoch> epochs;  ///< By pair.
  LogPosition release;
  /// At least `release`. The entries between the two keep their frames, because lost sinks may have
  /// released them.
  LogPosition kept;
  /// The round that started the clock's current era.
  LogPosition era;
  /// The ClockBound::sink_generation of that era. It exceeds that of every earlier one.
  std::int64_t clock_generation = 0;

  /// Null unless `sink` is a member.
  [[nodiscard]] const SinkMember* find_member(NodeId sink) const {
    const auto found = std::ranges::find(members, sink, &SinkMember::sink);
    return found != members.end() ? &*found : nullptr;
  }
  bool operator==(const SinkRound&) const = default;
};

/// A member tells its displays to ignore the outputs below `epoch`, from `first_tick` on.
struct EpochAssertion {
  SinkEpoch epoch;
  /// The first tick that starts after the assertion.
  ShowFrame first_tick;
  bool operator==(const EpochAssertion&) const = default;
};

}  // namespace cuelock
