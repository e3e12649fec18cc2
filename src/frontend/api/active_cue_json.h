#pragma once

#include <boost/json/array.hpp>

#include "timeline/cue_schedule.h"

namespace cuelock {

/// The cues of `show` whose clips play on `frame`, and the next ones that wait for a time.
/// `schedule` has executed everything up to `frame`.
[[nodiscard]] boost::json::array encode_active_cues(const CueSchedule& schedule, ShowFrame frame,
                                                    const Show& show);

}  // namespace cuelock
