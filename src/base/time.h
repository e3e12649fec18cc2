#pragma once

#include <chrono>

namespace cuelock {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;

struct LocalTimeScale {};
struct ShowTimeScale {};

/// A reading of one host's monotonic clock. Readings of different nodes are unrelated.
using LocalTime = std::chrono::time_point<LocalTimeScale, Duration>;
/// Time since the show origin.
using ShowTime = std::chrono::time_point<ShowTimeScale, Duration>;

/// Sentinels outside the range of real readings. Their difference does not overflow.
inline constexpr LocalTime kDistantFuture{Duration::max() / 3};
inline constexpr LocalTime kDistantPast{Duration::min() / 3};

}  // namespace cuelock
