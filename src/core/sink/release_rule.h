#pragma once

#include <optional>

#include "sink/player_table.h"
#include "timeline/request_queue.h"

namespace cuelock {

struct ReleaseInputs {
  const Rig& rig;
  Incarnation sink_incarnation;
  ShowTime now;
  /// The latest request of the highest round.
  const ReleaseRequest& request;
  const Log& log;
  LogIndex release_index;
  std::span<const TimedRequest> unreleased;
  const PlayerTable& players;
  const SurfaceSet& dark_surfaces;
};

/// The highest new position that the sink may release now. This is the one irreversible decision on
/// the cue path; docs/internals/architecture.md gives the rules and spec/ checks them.
[[nodiscard]] std::optional<LogPosition> find_releasable_position(const ReleaseInputs& inputs);

}  // namespace cuelock
