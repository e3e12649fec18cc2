#include "report/wall_clock.h"

#include <fmt/chrono.h>

namespace cuelock::report {

std::optional<WallTime> find_wall_time(std::span<const ClockBound> bounds, ShowTime time) {
  // The limit of an era may be past the start of the next, which may be that of its last tick.
  const ClockBound* found = nullptr;
  for (const ClockBound& bound : bounds) {
    const bool has_started = bound.era < time || bound.era == ShowTime();
    if (has_started && time <= bound.limit && (found == nullptr || bound.era > found->era))
      found = &bound;
  }
  if (found == nullptr || !found->wall_origin) return std::nullopt;
  return *found->wall_origin + time.time_since_epoch();
}

std::string format_wall_time(WallTime time, std::string_view pattern) {
  return fmt::format(fmt::runtime(fmt::format("{{:{}}}", pattern)),
                     fmt::localtime(time.time_since_epoch() / 1s));
}

}  // namespace cuelock::report
