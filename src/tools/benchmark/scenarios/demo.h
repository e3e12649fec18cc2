#pragma once

#include "benchmark/harness/benchmark.h"

namespace cuelock {

/// The number of surfaces whose players `core_count` cores can run in real time, at most 48.
[[nodiscard]] std::size_t choose_surface_count(std::size_t core_count);

/// A show with bursts and one fault of each kind, evenly spaced over `duration`. The faults have
/// fixed lengths, so a `duration` below their sum, about 6 s, is exceeded.
[[nodiscard]] BenchmarkResult run_demo_show(Benchmark& benchmark, Duration duration);

}  // namespace cuelock
