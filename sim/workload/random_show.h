#pragma once

#include <ostream>

#include "base/result.h"
#include "sim/simulation.h"

namespace cuelock::sim {

inline constexpr std::int64_t kMinTickCount = 600;
inline constexpr std::int64_t kMinCueCount = 20;

/// Runs a short show whose rig, workload and faults are drawn from `seed`, heals the cluster and
/// checks the history. The error describes the first violation. `trace` may be null.
[[nodiscard]] Result<Coverage> run_random_show(std::uint64_t seed, std::ostream* trace,
                                               std::size_t sink_count = 1);

/// The same for the arena rig of 5 voters and 48 surfaces, with 2,500 cues and 18 bursts of 200 in
/// three hours, and about one fault a minute. It runs the show twice instead of storing its ticks.
[[nodiscard]] Result<Coverage> run_arena_show(std::uint64_t seed, Duration duration,
                                              std::ostream* trace, std::size_t sink_count = 1);

}  // namespace cuelock::sim
