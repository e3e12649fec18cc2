#pragma once

#include "benchmark/harness/benchmark.h"

namespace cuelock {

/// Runs after `start_show`, and returns the result of `finish_show`.
using BenchmarkScript = std::function<BenchmarkResult(Benchmark&)>;

/// Runs `script` on a new cluster, or on the rig in `options.rig_directory`.
/// An error means that `options` are invalid.
[[nodiscard]] Result<BenchmarkResult> run_benchmark(const BenchmarkOptions& options,
                                                    const TerminationSignal& termination,
                                                    ProgressDisplay& progress,
                                                    const BenchmarkScript& script);

}  // namespace cuelock
