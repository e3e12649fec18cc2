#pragma once

// The scripts of the scenarios in docs/recovery-benchmarks.md.

#include "rehearsal/rehearsal.h"

namespace cuelock {

/// The smallest number of bursts whose p99 is not their maximum.
inline constexpr std::size_t kDefaultControlBurstCount = 100;

// standby_scenarios.cpp
[[nodiscard]] RehearsalResult run_standby_catch_up(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_standby_restart_all(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_heartbeat_flood(Rehearsal& rehearsal);

// media_scenarios.cpp
[[nodiscard]] RehearsalResult run_media_recovery(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_media_refill(Rehearsal& rehearsal);
[[nodiscard]] RehearsalResult run_large_manifest(Rehearsal& rehearsal);

}  // namespace cuelock
