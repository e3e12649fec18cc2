#pragma once

#include <string>

#include "base/timecode.h"

namespace cuelock {

/// One decoded timecode frame. Readers do no filtering; the voters confirm jumps and freewheel.
struct TimecodeReading {
  /// CueList::timecode_source. Several readers may read the same source.
  std::string source;
  /// The working reader with the lowest rank is used. It is unique within `source`.
  std::int64_t rank = 0;
  Timecode timecode;
  /// False for a stopped position, such as an MTC full frame.
  bool rolling = true;
  bool operator==(const TimecodeReading&) const = default;
};

}  // namespace cuelock
