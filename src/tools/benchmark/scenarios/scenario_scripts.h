#pragma once

// The scripts of the scenarios in docs/results/benchmarks.md and
// docs/results/recovery-benchmarks.md.

#include "benchmark/harness/benchmark.h"

namespace cuelock {

/// The smallest number of bursts whose p99 is not their maximum.
inline constexpr std::size_t kDefaultControlBurstCount = 100;

/// 200 cues per second.
inline constexpr Duration kStreamInterval = 5ms;

// load_scenarios.cpp
[[nodiscard]] BenchmarkResult run_single_cue(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_burst_array(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_burst_separate(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_burst_spread(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_burst_consoles(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_stream(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_slow_surface(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_lossy_surface(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_network_loss(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_tour(Benchmark& benchmark);
/// A cue stream, and from `burst_offset` on one burst per second. Each goes to two voters.
[[nodiscard]] std::vector<Submission> plan_show_traffic(Benchmark& benchmark, Duration duration,
                                                        Duration burst_offset);

// leader_scenarios.cpp
enum class LeaderFault : std::uint8_t {
  kKill,
  kPause,
  kIsolation,
  kSilentKill,
  kOnlySends,
  kOnlyReceives
};
[[nodiscard]] BenchmarkResult run_leader_trials(Benchmark& benchmark, LeaderFault fault);

// pair_scenarios.cpp
enum class FaultKind : std::uint8_t { kKill, kPause, kCut, kOnlySends, kOnlyReceives, kLoss };
struct PairFault {
  FaultKind kind{};
  /// Otherwise it affects one sink.
  bool affects_rack = false;
  bool is_repeated = false;
};
[[nodiscard]] BenchmarkResult run_pair_trials(Benchmark& benchmark, PairFault fault);
[[nodiscard]] BenchmarkResult run_show_traffic(Benchmark& benchmark);

// overload_scenarios.cpp
[[nodiscard]] BenchmarkResult run_sustained_rate(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_console_flood(Benchmark& benchmark);

// traffic_scenarios.cpp
[[nodiscard]] BenchmarkResult run_wide_arrays(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_fader_load(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_crowded_frame(Benchmark& benchmark);

// protocol_scenario.cpp
[[nodiscard]] BenchmarkResult run_go_protocols(Benchmark& benchmark);

// full_show.cpp
[[nodiscard]] BenchmarkResult run_full_show(Benchmark& benchmark);

// show_scenario.cpp
[[nodiscard]] BenchmarkResult run_show_load(Benchmark& benchmark);

// restart_scenario.cpp
[[nodiscard]] BenchmarkResult run_history_restart(Benchmark& benchmark);

// standby_scenarios.cpp
/// Sends unrecorded cues until `cue_count` are acknowledged.
void load_cue_history(Benchmark& benchmark, std::size_t cue_count);
[[nodiscard]] BenchmarkResult run_standby_catch_up(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_standby_restart_all(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_heartbeat_flood(Benchmark& benchmark);

// console_scenario.cpp
[[nodiscard]] BenchmarkResult run_open_consoles(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_many_subscribers(Benchmark& benchmark);

// media_scenarios.cpp
[[nodiscard]] BenchmarkResult run_media_recovery(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_media_refill(Benchmark& benchmark);
[[nodiscard]] BenchmarkResult run_large_manifest(Benchmark& benchmark);

}  // namespace cuelock
