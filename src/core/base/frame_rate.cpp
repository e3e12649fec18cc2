#include "base/frame_rate.h"

#include <array>
#include <charconv>
#include <optional>

namespace cuelock {
namespace {

using Wide = __int128_t;

constexpr Wide kNanosecondsPerSecond = 1'000'000'000;
constexpr std::int64_t kMaxFramesPerSecond = 240;

std::int64_t divide_rounding_down(Wide dividend, Wide divisor) {
  return static_cast<std::int64_t>((dividend / divisor) - (dividend % divisor < 0 ? 1 : 0));
}

std::int64_t divide_rounding_up(Wide dividend, Wide divisor) {
  return -divide_rounding_down(-dividend, divisor);
}

std::optional<std::int64_t> parse_positive_integer(std::string_view text) {
  std::int32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value <= 0) return std::nullopt;
  return value;
}

}  // namespace

ShowFrame FrameRate::get_frame_at(ShowTime time) const {
  return ShowFrame(divide_rounding_down(Wide{time.time_since_epoch().count()} * numerator,
                                        kNanosecondsPerSecond * denominator));
}

ShowTime FrameRate::get_frame_start(ShowFrame frame) const {
  return ShowTime(
      Duration(divide_rounding_up(kNanosecondsPerSecond * denominator * frame.value, numerator)));
}

Duration FrameRate::get_period() const {
  return get_frame_start(ShowFrame(1)).time_since_epoch();
}

std::int64_t FrameRate::count_frames(Duration duration) const {
  return divide_rounding_up(Wide{duration.count()} * numerator,
                            kNanosecondsPerSecond * denominator);
}

Result<FrameRate> parse_frame_rate(std::string_view text) {
  constexpr std::array<std::pair<std::string_view, std::int64_t>, 5> kNtscRates{
      {{"23.976", 24000},
       {"23.98", 24000},
       {"29.97", 30000},
       {"59.94", 60000},
       {"119.88", 120000}}};
  for (const auto& [abbreviation, numerator] : kNtscRates) {
    if (text == abbreviation) return FrameRate{numerator, 1001};
  }
  const auto slash = text.find('/');
  const auto numerator = parse_positive_integer(text.substr(0, slash));
  const auto denominator =
      slash == std::string_view::npos ? 1 : parse_positive_integer(text.substr(slash + 1));
  if (!numerator || !denominator || *numerator < *denominator ||
      *numerator > kMaxFramesPerSecond * *denominator) {
    return make_error(
        "frame rate \"{}\" must be an integer or a fraction from 1 to {}, such as 60 or 60000/1001",
        text, kMaxFramesPerSecond);
  }
  return FrameRate{*numerator, *denominator};
}

std::string format_frame_rate(FrameRate rate) {
  return rate.denominator == 1 ? std::to_string(rate.numerator)
                               : fmt::format("{}/{}", rate.numerator, rate.denominator);
}

}  // namespace cuelock
