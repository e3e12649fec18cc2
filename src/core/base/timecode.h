#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/frame_rate.h"

namespace cuelock {

/// The first four values are those of MTC and Art-Net. All are stored in the log.
enum class TimecodeRate : std::uint8_t { k24, k25, k2997Drop, k30, k2997 };

struct TimecodeLabel {
  int hours = 0;
  int minutes = 0;
  int seconds = 0;
  int frames = 0;
  bool operator==(const TimecodeLabel&) const = default;
};

struct Timecode {
  TimecodeRate rate = TimecodeRate::k24;
  /// Timecode frames since 00:00:00:00. Dropped labels do not count.
  std::int64_t frame_number = 0;

  [[nodiscard]] TimecodeLabel get_label() const;
  /// The real time from 00:00:00:00 to the start of this frame.
  [[nodiscard]] Duration get_elapsed_time() const;
  /// The same hours, minutes, seconds and fraction of a second at `other_rate`.
  [[nodiscard]] Timecode convert_label(TimecodeRate other_rate) const;
  /// Wraps at midnight. Requires a `frame_count` that is not negative.
  [[nodiscard]] Timecode add_frames(std::int64_t frame_count) const;
  bool operator==(const Timecode&) const = default;
};

/// Fails if a field is out of range. A dropped label is rounded up, as MIDI Show Control specifies.
[[nodiscard]] Result<Timecode> make_timecode(TimecodeLabel label, TimecodeRate rate);
/// Accepts HH:MM:SS:FF, with any of ":;.," as a separator.
[[nodiscard]] Result<Timecode> parse_timecode(std::string_view text, TimecodeRate rate);
/// HH:MM:SS:FF, or HH:MM:SS;FF for drop-frame.
[[nodiscard]] std::string format_timecode(Timecode timecode);

[[nodiscard]] FrameRate get_frame_rate(TimecodeRate rate);
/// A *day* lasts from one 00:00:00:00 to the next. At 29.97 fps that is not 24 hours.
[[nodiscard]] std::int64_t get_day_frame_count(TimecodeRate rate);
[[nodiscard]] Duration get_day_duration(TimecodeRate rate);
[[nodiscard]] std::int64_t floor_to_days(Duration duration, TimecodeRate rate);
/// The whole number of days that is nearest to `duration`.
[[nodiscard]] Duration round_to_days(Duration duration, TimecodeRate rate);
/// "24", "25", "29.97df", "30" or "29.97".
[[nodiscard]] std::string_view get_rate_name(TimecodeRate rate);
/// Accepts the names above and "29.97ndf", in any letter case and with spaces.
[[nodiscard]] Result<TimecodeRate> parse_timecode_rate(std::string_view text);

}  // namespace cuelock
