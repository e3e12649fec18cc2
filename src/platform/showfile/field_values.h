#pragma once

// The values that show files and cue sheets have in common.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/show.h"

namespace cuelock {

enum class TimeUnit : std::uint8_t { kSeconds, kMilliseconds, kFrames };

/// Keeps only letters, in lower case, digits and '#', so that "Pre-wait" equals "PRE_WAIT".
[[nodiscard]] std::string normalize_keyword(std::string_view text);

/// `keyword` is a result of normalize_keyword, such as "s", "ms" or "frames".
[[nodiscard]] std::optional<TimeUnit> find_time_unit(std::string_view keyword);
/// The nearest number of frames at `rate` to m:ss, h:mm:ss, or a number with an optional unit.
[[nodiscard]] Result<std::int64_t> parse_time(std::string_view text, FrameRate rate,
                                              TimeUnit default_unit = TimeUnit::kSeconds);
/// Timecode::frame_number. Unlike parse_timecode, it refuses a label that `rate` does not have.
[[nodiscard]] Result<std::int64_t> parse_trigger(std::string_view text, TimecodeRate rate);

/// Accepts a fraction or a percentage.
[[nodiscard]] Result<std::int64_t> parse_opacity(std::string_view text);
/// Refuses "level".
[[nodiscard]] Result<ActionType> parse_action_type(std::string_view text);
[[nodiscard]] Result<Continuation> parse_continuation(std::string_view text);
[[nodiscard]] std::string_view get_continuation_name(Continuation continuation);

}  // namespace cuelock
