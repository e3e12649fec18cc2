#pragma once

#include <chrono>

namespace cuelock {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;

struct LocalTimeScale {};
struct ShowTimeScale {};
struct WallTimeScale {};

/// A reading of one host's monotonic clock. Readings of different nodes are unrelated.
using LocalTime = std::chrono::time_point<LocalTimeScale, Duration>;
/// Time since the show origin.
using ShowTime = std::chrono::time_point<ShowTimeScale, Duration>;
/// Unix time by one host's wall clock, which outlasts a reboot but may be wrong and may step.
using WallTime = std::chrono::time_point<WallTimeScale, Duration>;

/// Sentinels outside the range of real readings. Their difference does not overflow.
inline constexpr LocalTime kDistantFuture{Duration::max() / 3};
inline constexpr LocalTime kDistantPast{Duration::min() / 3};

}  // namespace cuelock
