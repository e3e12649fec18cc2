#pragma once

// A sink may present while no disk records it, so the stored limit alone cannot tell how far the
// show clock ran before the whole rig lost power. The wall clocks bound that time.

#include <vector>

#include "model/message.h"

namespace cuelock {

/// The running time that is assumed to be unrecorded where no wall clock bounds it.
inline constexpr Duration kLostStateMargin = 5min;

/// Keeps `bound.limit` ahead of `now` and `bound.wall_origin` current. It changes `bound`, which
/// causes a disk write, once a second.
void renew_clock_bound(ClockBound& bound, ShowTime now, WallTime wall_time);

/// The show time that the era of `bound` would have at `wall_time`, if it had kept running.
[[nodiscard]] std::optional<ShowTime> extrapolate_era(const ClockBound& bound, WallTime wall_time);

/// A time that the clock has not reached. `limit` is the highest that a node has stored, and
/// `extrapolations` are of the latest known era, one per host. A minority of them may be wrong.
/// Unless `is_latest_era`, they are only lower bounds.
[[nodiscard]] ShowTime choose_era_start(ShowTime limit, std::vector<ShowTime> extrapolations,
                                        bool is_latest_era);

}  // namespace cuelock
