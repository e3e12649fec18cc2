#pragma once

// The messages that distribute the show clock, from any node to any node.

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "model/log.h"
#include "model/status.h"

namespace cuelock {

/// What a node stores about the show clock for a restart of the whole rig.
struct ClockBound {
  /// The show time at which the clock last started without a running node to copy it from.
  ShowTime era;
  /// A show time that the clock has not reached.
  ShowTime limit;
  /// The host generation of the last sink that has kept the clock in `era`. For sink pairs, see
  /// SinkRound::clock_generation.
  std::int64_t sink_generation = 0;
  /// Show time 0 of `era` on the wall clock of the node's own host.
  std::optional<WallTime> wall_origin;
  /// The start of the last tick that a sink is known to have presented.
  ShowTime presented_time;
  /// That sink had released no more at `presented_time`. Empty if this is unknown.
  LogPosition presented_release;
  /// `era` began beyond the time that the previous one would have reached, not at its last tick.
  bool has_skipped = false;

  /// A replaced sink may start an era at any time, but that era precedes its successor's.
  [[nodiscard]] bool precedes(const ClockBound& other) const {
    return std::pair(sink_generation, era) < std::pair(other.sink_generation, other.era);
  }
  /// True if this era began after the last tick of `other`. That voids the limit of `other`, which
  /// kept advancing while no sink ran.
  [[nodiscard]] bool supersedes(const ClockBound& other) const {
    return !precedes(other) && era > other.era && era >= other.presented_time;
  }
  void copy_era(const ClockBound& other) {
    const auto previous = *this;
    *this = other;
    if (!other.supersedes(previous)) limit = previous.limit;
    wall_origin = era == previous.era ? previous.wall_origin : std::nullopt;
    if (!precedes(previous) && !previous.precedes(*this)) merge_presented_tick(previous);
  }
  void merge_presented_tick(const ClockBound& other) {
    if (other.presented_time <= presented_time) return;
    presented_time = other.presented_time;
    presented_release = other.presented_release;
  }
  /// Keeps the later era and the highest valid limit.
  void merge_bound(const ClockBound& other) {
    if (!supersedes(other)) limit = std::max(limit, other.limit);
    if (!other.precedes(*this)) copy_era(other);
  }
  /// Ignores the presented tick, which is stored with the next write and must not cause one per
  /// tick.
  bool operator==(const ClockBound& other) const {
    return era == other.era && limit == other.limit && sink_generation == other.sink_generation &&
           wall_origin == other.wall_origin;
  }
};

/// With sink pairs: the clock from which an estimate derives.
struct ClockSource {
  /// The round in which that sink was the arbiter.
  LogPosition rank;
  Incarnation incarnation;
};

struct ClockProbe {
  LocalTime sent_at;
  /// False from a sink whose clock is starting or has skipped.
  bool is_periodic = false;
};

struct ClockReply {
  /// The process whose clock `probe_sent_at` was read from.
  Incarnation prober;
  LocalTime probe_sent_at;
  /// If false, the next three are meaningless.
  bool locked = false;
  ShowTime received_at;
  ShowTime sent_at;
  Duration error{};
  ClockBound bound;
  /// From a voter: how far `bound` can be trusted, and whether the operator has forced recovery.
  RecoveryState recovery_state = RecoveryState::kEmpty;
  bool recovery_forced = false;
  /// The result of `extrapolate_era` for `bound`.
  std::optional<ShowTime> extrapolated_time;
  /// From a player without the time: the era and the last tick that its previous process knew of.
  /// From a sink without the time: the tick in its marker.
  std::optional<ClockBound> marked_bound;
  ClockSource source;
};

}  // namespace cuelock
