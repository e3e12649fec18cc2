#pragma once

#include <optional>

#include "sink/player_table.h"
#include "sink/unheld_entries.h"
#include "timeline/request_queue.h"

namespace cuelock {

/// What the presenter knows of the surfaces.
struct SurfaceInputs {
  const PlayerTable& players;
  /// Null while every surface must hold every entry.
  UnheldEntries* unheld_entries = nullptr;
  SurfaceSet dark;
  /// Presented on the last tick, and not behind with their holds.
  SurfaceSet ready;
  /// Another pair answers for them.
  SurfaceSet unserved;
  /// Another sink holds every released entry.
  bool has_second_copy = false;
};

struct ReleaseInputs {
  const Rig& rig;
  Incarnation sink_incarnation;
  /// Includes SinkLoad::cutoff_advance.
  ShowTime now;
  /// The latest request of the highest round.
  const ReleaseRequest& request;
  const Log& log;
  LogIndex release_index;
  std::span<const TimedRequest> unreleased;
  const SurfaceInputs& surfaces;
};

struct ReleaseDecision {
  /// The highest new position that the sink may release now.
  std::optional<LogPosition> position;
  /// The earliest frame among the offered entries that must wait for a hold, and who must give it.
  std::optional<ShowFrame> blocked_frame;
  SurfaceSet blocking_surfaces;
};

/// This is the one irreversible decision on the cue path; docs/internals/cue-path.md gives the
/// rules and spec/ checks them.
[[nodiscard]] ReleaseDecision decide_release(const ReleaseInputs& inputs);

}  // namespace cuelock
