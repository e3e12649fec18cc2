#include "clock/clock_bound.h"

#include <algorithm>

namespace cuelock {
namespace {

constexpr Duration kLimitLead = 2s;
constexpr Duration kMaxWallOriginError = 100ms;
/// A host boots with the time of its hardware clock, which counts whole seconds.
constexpr Duration kWallClockTolerance = 1s + kMaxWallOriginError;
/// Longer than a show. It limits the effect of wall clocks that are all years ahead.
constexpr Duration kMaxUnrecordedTime = 24h;

}  // namespace

void renew_clock_bound(ClockBound& bound, ShowTime now, WallTime wall_time) {
  // Every node computes the same limits, so the leader's causes no second write.
  bound.limit = std::max<ShowTime>(
      bound.limit,
      ShowTime(std::chrono::floor<std::chrono::seconds>(now.time_since_epoch()) + kLimitLead));
  const auto origin = wall_time - now.time_since_epoch();
  if (!bound.wall_origin || abs(origin - *bound.wall_origin) > kMaxWallOriginError)
    bound.wall_origin = origin;
}

std::optional<ShowTime> extrapolate_era(const ClockBound& bound, WallTime wall_time) {
  if (!bound.wall_origin) return std::nullopt;
  return ShowTime(wall_time - *bound.wall_origin);
}

ShowTime choose_era_start(ShowTime limit, std::vector<ShowTime> extrapolations,
                          bool is_latest_era) {
  // A wall clock that yields less than a time that the show has reached was set back.
  std::erase_if(extrapolations,
                [&](ShowTime time) { return time + kWallClockTolerance < limit - kLimitLead; });
  if (extrapolations.empty()) return limit + kLostStateMargin;
  std::ranges::sort(extrapolations);
  const auto elapsed = extrapolations[extrapolations.size() / 2] - limit;
  // The rates of the wall clock and the show clock differ by less than 0.1%.
  return limit + (is_latest_era ? Duration() : kLostStateMargin) +
         std::clamp(elapsed + (elapsed / 1000) + kWallClockTolerance, Duration(),
                    kMaxUnrecordedTime);
}

}  // namespace cuelock
