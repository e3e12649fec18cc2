#pragma once

// What the voters, the players and the sink must agree on about holds.

#include "model/operation.h"
#include "model/rig.h"

namespace cuelock {

/// The surfaces that must hold `stamped` before its release, mainly because they may need new
/// media.
[[nodiscard]] SurfaceSet find_hold_surfaces(const StampedRequest& stamped,
                                            const SurfaceSet& all_surfaces);

/// A player that has used up its message budget reports its holds for `frame` at this time. An
/// immediate cue for that frame has arrived by then, and the report still precedes the cutoff.
[[nodiscard]] ShowTime get_hold_deadline(const Rig& rig, ShowFrame frame);

/// Message budgets are per surface. A smaller rig gets that of this many surfaces.
inline constexpr std::int64_t kMinBudgetSurfaceCount = 48;

/// The mean over the pairs, rounded up.
[[nodiscard]] inline std::int64_t count_sink_surfaces(const Rig& rig) {
  return static_cast<std::int64_t>((rig.surfaces.size() + rig.get_pair_count() - 1) /
                                   rig.get_pair_count());
}

[[nodiscard]] inline std::int64_t count_budget_surfaces(const Rig& rig) {
  return std::max(count_sink_surfaces(rig), kMinBudgetSurfaceCount);
}

}  // namespace cuelock
