#pragma once

#include "rehearsal/harness/rehearsal.h"

namespace cuelock {

/// The number of surfaces whose players `core_count` cores can run in real time, at most 48.
[[nodiscard]] std::size_t choose_surface_count(std::size_t core_count);

/// A show with bursts and one fault of each kind, evenly spaced over `duration`. The faults have
/// fixed lengths, so a `duration` below their sum, about 6 s, is exceeded.
[[nodiscard]] RehearsalResult run_demo_show(Rehearsal& rehearsal, Duration duration);

}  // namespace cuelock
