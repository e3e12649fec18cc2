#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <vector>

#include "verify/missed_cues.h"

namespace cuelock {

[[nodiscard]] std::vector<std::string> list_surface_names(const MissedCue& cue,
                                                          const MissFigures& misses);

/// One line for each of the first missed and unverified cues, and the counts of the others.
[[nodiscard]] std::string format_miss_lines(const MissFigures& misses);

/// docs/operating/verification.md lists its fields.
[[nodiscard]] boost::json::object encode_misses(const MissFigures& misses);

}  // namespace cuelock
