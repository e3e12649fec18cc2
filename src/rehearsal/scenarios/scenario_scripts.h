#pragma once

// The scripts of the scenarios in docs/benchmarks.md and docs/recovery-benchmarks.md.

#include "rehearsal/harness/rehearsal.h"

namespace cuelock {

/// The smallest number of bursts whose p99 is not their maximum.
inline constexpr std::size_t kDefaultControlBurstCount = 100;

/// 200 cues per second.
inline constexpr Duration kStreamInterval = 5ms;

// leader_scenarios.cpp
enum class LeaderFault : std::uint8_t { kKill, kPause, kIsolation };
[[nodiscard]] RehearsalResult run_leader_trials(Rehearsal& rehearsal, LeaderFault fault);

// overload_scenarios.cpp
[[nodiscard]] RehearsalResult run_sustained_rate(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_console_flood(Rehearsal& rehearsal);

// protocol_scenario.cpp
[[nodiscard]] RehearsalResult run_go_protocols(Rehearsal& rehearsal);

// full_show.cpp
[[nodiscard]] RehearsalResult run_full_show(Rehearsal& rehearsal);

// show_scenario.cpp
[[nodiscard]] RehearsalResult run_show_load(Rehearsal& rehearsal);

// standby_scenarios.cpp
[[nodiscard]] RehearsalResult run_standby_catch_up(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_standby_restart_all(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_heartbeat_flood(Rehearsal& rehearsal);

// console_scenario.cpp
[[nodiscard]] RehearsalResult run_open_consoles(Rehearsal& rehearsal);

// media_scenarios.cpp
[[nodiscard]] RehearsalResult run_media_recovery(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_media_refill(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_large_manifest(Rehearsal& rehearsal);

}  // namespace cuelock
