#pragma once

#include "benchmark/results/benchmark_result.h"

namespace cuelock {

/// One element for each minute from the start of `load`. A cue counts at its intended send time,
/// and a tick at its nominal start.
[[nodiscard]] std::vector<std::vector<Figure>> list_minute_figures(std::span<const CueTimes> cues,
                                                                   const TickSummaries& ticks,
                                                                   TimeInterval load,
                                                                   const Rig& rig);

}  // namespace cuelock
