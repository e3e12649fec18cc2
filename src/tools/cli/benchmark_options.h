#pragma once

#include "benchmark/harness/benchmark_options.h"
#include "cli/command.h"

namespace cuelock {

/// The options that `demo` and `bench` share.
void add_benchmark_options(CLI::App& command, BenchmarkOptions& options);

}  // namespace cuelock
