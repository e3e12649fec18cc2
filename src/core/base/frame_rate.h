#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "base/types.h"

namespace cuelock {

/// Frames per second as an exact fraction, so that 60000/1001 accumulates no rounding error.
struct FrameRate {
  std::int64_t numerator = 60;
  std::int64_t denominator = 1;

  /// The frame that contains `time`.
  [[nodiscard]] ShowFrame get_frame_at(ShowTime time) const;
  /// The first nanosecond of `frame`.
  [[nodiscard]] ShowTime get_frame_start(ShowFrame frame) const;
  /// The duration of one frame, rounded up.
  [[nodiscard]] Duration get_period() const;
  /// The smallest number of frames that lasts at least `duration`.
  [[nodiscard]] std::int64_t count_frames(Duration duration) const;

  bool operator==(const FrameRate&) const = default;
};

/// Accepts "60", "60000/1001" and the NTSC abbreviations such as "59.94", from 1 to 240 fps.
[[nodiscard]] Result<FrameRate> parse_frame_rate(std::string_view text);
[[nodiscard]] std::string format_frame_rate(FrameRate rate);

}  // namespace cuelock
