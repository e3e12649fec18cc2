#pragma once

#include <optional>

#include "model/timecode_reading.h"

namespace cuelock {

/// Dates the samples of a live audio stream, whose last sample has normally just been captured.
/// That is false after a full pipe has blocked the writer, until the writer has caught up.
class CaptureClock {
 public:
  /// The stream has reached `position` with a read of `byte_count` at `arrival`. Returns the time
  /// of position 0, unless it is unknown.
  [[nodiscard]] std::optional<LocalTime> observe_read(std::size_t byte_count, Duration position,
                                                      LocalTime arrival);

 private:
  std::optional<LocalTime> origin_;
  LocalTime settling_end_ = kDistantPast;
  bool settling_ = false;
};

}  // namespace cuelock
