#pragma once

#include <optional>
#include <span>
#include <string>

#include "model/message.h"

namespace cuelock::report {

/// Unset unless one of `bounds`, which are ClusterLogs::clock_bounds, covers `time`.
[[nodiscard]] std::optional<WallTime> find_wall_time(std::span<const ClockBound> bounds,
                                                     ShowTime time);

/// In the local time zone. `pattern` is that of strftime.
[[nodiscard]] std::string format_wall_time(WallTime time, std::string_view pattern);

}  // namespace cuelock::report
