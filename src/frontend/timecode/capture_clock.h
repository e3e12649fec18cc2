#pragma once

#include <optional>

#include "model/timecode_reading.h"

namespace cuelock {

/// Dates the samples of a live audio stream, whose last sample has normally just been captured.
/// That is false while the writer sends a backlog, which arrives faster than real time. So a new
/// origin is used only after the stream has kept to it for a while.
class CaptureClock {
 public:
  /// The stream has reached `position` with a read at `arrival`. Returns the time of position 0,
  /// unless it is unknown.
  [[nodiscard]] std::optional<LocalTime> observe_read(Duration position, LocalTime arrival);

 private:
  std::optional<LocalTime> origin_;
  std::optional<LocalTime> candidate_origin_;
  LocalTime candidate_time_;
};

}  // namespace cuelock
