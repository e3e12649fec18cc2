#pragma once

#include <span>
#include <string_view>

#include "benchmark/harness/benchmark.h"

namespace cuelock {

/// Replaces the defaults of the options with these names.
struct RigDefaults {
  std::size_t surface_count = 0;
  std::size_t console_count = 0;
  std::size_t burst_size = 0;
};

struct Scenario {
  /// A stable interface: runs of different versions are compared by name.
  std::string_view name;
  std::string_view description;
  BenchmarkResult (*run_script)(Benchmark&) = nullptr;
  bool injects_faults = false;
  std::size_t min_voter_count = 1;
  std::size_t min_sink_count = 1;
  std::size_t min_surface_count = 1;
  std::size_t min_console_count = 1;
  /// It raises a smaller --networks.
  std::size_t min_network_count = 1;
  /// Whether it runs when no scenario is named.
  bool is_default = false;
  /// It touches no process, file or cue list, so it can use a rig that is already running.
  bool only_sends_cues = false;
  /// It requires `enter_private_network`.
  bool cuts_network = false;
  /// The defaults of the options with these names; 0 if the scenario does not use them.
  std::int64_t duration_seconds = 0;
  std::int64_t cue_rate = 0;
  std::optional<RecoverySetup> recovery;
  std::optional<RigDefaults> rig_defaults;
};

[[nodiscard]] std::span<const Scenario> list_scenarios();

/// The scenarios in `names`, or the default set if it is empty. Fails on an unknown or repeated
/// name, and if a scenario needs more voters, sinks, surfaces or consoles than `options` has, or a
/// cluster of its own.
[[nodiscard]] Result<std::vector<Scenario>> select_scenarios(const std::vector<std::string>& names,
                                                             const BenchmarkOptions& options);

}  // namespace cuelock
