#include "showfile/field_values.h"

#include <fmt/format.h>

#include <cctype>
#include <charconv>
#include <climits>

#include "showfile/action_fields.h"

namespace cuelock {
namespace {

/// A decimal number times kUnitCount.
using FixedPoint = __int128_t;

constexpr FixedPoint kUnitCount = 1'000'000'000;
constexpr std::string_view kDigits = "0123456789";

/// Accepts digits with an optional decimal point, and ignores decimals after the ninth.
std::optional<FixedPoint> parse_decimal(std::string_view text) {
  constexpr std::size_t kMaxIntegerDigitCount = 12;
  const auto integer = text.substr(0, text.find('.'));
  const auto fraction = text.substr(std::min(text.size(), integer.size() + 1));
  if (integer.size() + fraction.size() == 0 || integer.size() > kMaxIntegerDigitCount ||
      integer.find_first_not_of(kDigits) != std::string_view::npos ||
      fraction.find_first_not_of(kDigits) != std::string_view::npos) {
    return std::nullopt;
  }
  FixedPoint value = 0;
  for (const char digit : integer) value = (value * 10) + ((digit - '0') * kUnitCount);
  for (FixedPoint weight = kUnitCount; const char digit : fraction) {
    weight /= 10;
    value += (digit - '0') * weight;
  }
  return value;
}

/// The seconds in s, m:ss or h:mm:ss, each with an optional fraction.
std::optional<FixedPoint> parse_seconds(std::string_view text) {
  if (std::ranges::count(text, ':') > 2) return std::nullopt;
  FixedPoint seconds = 0;
  for (bool is_first = true;; is_first = false) {
    const auto field = text.substr(0, text.find(':'));
    const auto value = parse_decimal(field);
    if (!value || (!is_first && *value >= 60 * kUnitCount)) return std::nullopt;
    seconds = (seconds * 60) + *value;
    if (field.size() == text.size()) return seconds;
    if (*value % kUnitCount != 0) return std::nullopt;
    text.remove_prefix(field.size() + 1);
  }
}

FixedPoint divide_to_nearest(FixedPoint dividend, FixedPoint divisor) {
  return (dividend + (divisor / 2)) / divisor;
}

}  // namespace

std::string normalize_keyword(std::string_view text) {
  std::string keyword;
  for (const unsigned char byte : text) {
    if (std::isalnum(byte) != 0 || byte == '#' || byte > SCHAR_MAX) {
      keyword += static_cast<char>(std::tolower(byte));
    }
  }
  return keyword;
}

std::optional<TimeUnit> find_time_unit(std::string_view keyword) {
  if (keyword.empty()) return std::nullopt;
  if (keyword == "ms" || keyword == "milliseconds") return TimeUnit::kMilliseconds;
  if (keyword == "secs" || std::string_view("seconds").starts_with(keyword))
    return TimeUnit::kSeconds;
  if (std::string_view("frames").starts_with(keyword)) return TimeUnit::kFrames;
  return std::nullopt;
}

Result<std::int64_t> parse_time(std::string_view text, FrameRate rate, TimeUnit default_unit) {
  const auto number = text.substr(0, text.find_first_not_of("0123456789.:"));
  const bool has_minutes = number.find(':') != std::string_view::npos;
  std::optional unit = has_minutes ? TimeUnit::kSeconds : default_unit;
  if (number != text) unit = find_time_unit(normalize_keyword(text.substr(number.size())));
  const auto value = parse_seconds(number);
  if (!value || !unit) {
    return make_error("{:?} is not a time; write seconds (1.5), m:ss (1:30) or frames (90f)", text);
  }
  // "1.000" frames has a grouping separator more often than three decimals.
  if (unit != TimeUnit::kSeconds &&
      (has_minutes || *value % kUnitCount != 0 || number.ends_with(".000"))) {
    return make_error("{:?} must be an integer without separators, in frames or milliseconds",
                      text);
  }
  const FixedPoint frame_count =
      unit == TimeUnit::kFrames
          ? *value / kUnitCount
          : divide_to_nearest(*value * rate.numerator, kUnitCount * rate.denominator *
                                                           (unit == TimeUnit::kSeconds ? 1 : 1000));
  if (frame_count > kMaxFrameCount) {
    return make_error("{:?} exceeds the limit of {} frames", text, kMaxFrameCount);
  }
  return static_cast<std::int64_t>(frame_count);
}

Result<std::int64_t> parse_trigger(std::string_view text, TimecodeRate rate) {
  // After two colons, a point or a comma may precede frames or a fraction of a second.
  if (std::ranges::count(text, ':') == 2 && text.find_first_of(".,") != std::string_view::npos) {
    return make_error("timecode {:?} is ambiguous; write HH:MM:SS:FF", text);
  }
  const auto timecode = parse_timecode(text, rate);
  if (!timecode) return tl::unexpected(timecode.error());
  if (text.find(';') != std::string_view::npos && rate != TimecodeRate::k2997Drop) {
    return make_error("timecode {:?} is drop-frame, but the rate is {}", text, get_rate_name(rate));
  }
  if (parse_decimal(text.substr(text.find_last_not_of(kDigits) + 1)) !=
      timecode->get_label().frames * kUnitCount) {
    return make_error("drop-frame timecode skips {:?}; the next label is {}", text,
                      format_timecode(*timecode));
  }
  return timecode->frame_number;
}

Result<std::int64_t> parse_opacity(std::string_view text) {
  const double maximum = text.ends_with('%') ? 100 : 1;
  const auto number = text.substr(0, text.find_last_not_of(" %") + 1);
  double value = -1;
  if (std::from_chars(number.begin(), number.end(), value).ptr == number.end() && value >= 0 &&
      value <= maximum) {
    return quantize_opacity(value / maximum);
  }
  return make_error("{:?} must be from 0 to 1, or from 0% to 100%", text);
}

Result<ActionType> parse_action_type(std::string_view text) {
  const auto type = static_cast<ActionType>(
      std::ranges::find(kActionNames, normalize_keyword(text)) - kActionNames.begin());
  if (type < ActionType::kLevel) return type;
  return make_error("{:?} must be play, stop, pause, resume, seek or fade", text);
}

Result<Continuation> parse_continuation(std::string_view text) {
  const std::string keyword = normalize_keyword(text);
  if (keyword == "autocontinue" || keyword == "continue") return Continuation::kAutoContinue;
  if (keyword == "autofollow" || keyword == "follow") return Continuation::kAutoFollow;
  if (text.find_first_not_of(" -") == std::string_view::npos) return Continuation::kNone;
  for (const auto* synonym : {"none", "no", "manual", "donotcontinue"}) {
    if (keyword == synonym) return Continuation::kNone;
  }
  return make_error("{:?} must be auto-continue, auto-follow or none", text);
}

std::string_view get_continuation_name(Continuation continuation) {
  return std::array{"none", "auto-continue", "auto-follow"}.at(
      static_cast<std::size_t>(continuation));
}

}  // namespace cuelock
