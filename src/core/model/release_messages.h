#pragma once

// The messages between the leader and a sink, sent directly or through another voter.

#include <compare>
#include <optional>

#include "model/log.h"
#include "model/member_messages.h"
#include "model/operation.h"
#include "model/status.h"

namespace cuelock {

struct Round {
  Term term;
  std::int64_t counter = 0;
  auto operator<=>(const Round&) const = default;
};

/// Opens `round` and, once `sink_incarnation` is set, permits that incarnation of the sink to
/// release any index from `reschedule_index` to `limit`.
struct ReleaseRequest {
  NodeId leader;
  Round round;
  Incarnation sink_incarnation;
  LogIndex reschedule_index;
  /// The last committed timed entry.
  LogPosition limit;
  /// `last_index` of the last Outcome in the leader's log.
  LogIndex decided_index;
  SurfaceSet out_of_service;
  VoterSet healthy_voters;
  std::int64_t sequence = 0;
  /// A frame that the show has reached. 0 unless the log proves that the sink's clock went back.
  ShowFrame logged_frame;

  // The rest is for sink pairs, which use `sink_round` in place of `sink_incarnation`.
  std::size_t sink_index = 0;
  /// The last committed round, until the receiver reports that it has adopted it.
  std::optional<SinkRound> sink_round;
  /// The receiver is to do nothing more in this round.
  std::optional<LogPosition> sealed_round;
  /// Every member of their pair finds them dark.
  SurfaceSet dark_surfaces;

  /// The ids that the leader's requests may address. 0 until the rig has been changed.
  std::size_t required_surface_count = 0;
  /// A lower bound for SinkLoad::cutoff_advance.
  Duration min_cutoff_advance{};
  /// Cutoffs are missed so often that the leader stamps one batch per tick.
  bool is_paced = false;

  bool operator==(const ReleaseRequest&) const = default;
};

/// What the sink has measured of its link to the players.
struct SinkLoad {
  /// The sink's cutoff is this much earlier than Rig::get_cutoff.
  Duration cutoff_advance{};
  /// Cues should get one more frame of lead, so that records carry their holds.
  bool is_congested = false;

  bool operator==(const SinkLoad&) const = default;
};

struct ReleaseReport {
  /// The sink ignores every round below this one.
  Round round;
  Incarnation sink_incarnation;
  ShowTime clock_era;
  bool presenting = false;
  LogPosition release;
  /// The results above the request's `decided_index`.
  Outcome outcome;
  SurfaceSet dark_surfaces;
  /// The sink has no marker, so an earlier one may have released more than `release`.
  bool is_release_unknown = false;
  std::int64_t sequence = 0;
  /// With `is_release_unknown`: the last tick known of an earlier sink, as in ClockBound.
  ShowTime presented_time;
  LogPosition presented_release;
  /// In the first report after a request: the `sequence` of the latest request of `round`.
  std::int64_t request_sequence = 0;
  SinkLoad load;
  /// ClockBound::sink_generation, which identifies the clock together with `clock_era`.
  std::int64_t clock_generation = 0;
  std::size_t sink_index = 0;
  /// Set by a sink of a pair.
  std::optional<MemberReport> member;

  bool operator==(const ReleaseReport&) const = default;
};

}  // namespace cuelock
