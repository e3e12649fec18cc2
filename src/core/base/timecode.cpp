#include "base/timecode.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>

namespace cuelock {
namespace {

struct RateDefinition {
  std::string_view name;
  FrameRate frame_rate;
  std::int64_t labels_per_second;
  /// The labels that are skipped at the start of each minute, except every tenth.
  std::int64_t dropped_label_count;
};

constexpr std::array<RateDefinition, 5> kRates{{{"24", {24, 1}, 24, 0},
                                                {"25", {25, 1}, 25, 0},
                                                {"29.97df", {30000, 1001}, 30, 2},
                                                {"30", {30, 1}, 30, 0},
                                                {"29.97", {30000, 1001}, 30, 0}}};

const RateDefinition& get_definition(TimecodeRate rate) {
  return kRates.at(static_cast<std::size_t>(rate));
}

/// Requires fields that are not negative.
Timecode count_frames(TimecodeLabel label, TimecodeRate rate) {
  const auto& definition = get_definition(rate);
  const std::int64_t minutes = (label.hours * 60) + label.minutes;
  std::int64_t frames = label.frames;
  if (label.seconds == 0 && minutes % 10 != 0)
    frames = std::max(frames, definition.dropped_label_count);
  return {rate, (((minutes * 60) + label.seconds) * definition.labels_per_second) + frames -
                    (definition.dropped_label_count * (minutes - (minutes / 10)))};
}

}  // namespace

TimecodeLabel Timecode::get_label() const {
  const auto& definition = get_definition(rate);
  const auto dropped_count = definition.dropped_label_count;
  const auto minute_frames = (definition.labels_per_second * 60) - dropped_count;
  const auto ten_minute_frames = (10 * minute_frames) + dropped_count;
  const auto short_minute_count =
      (9 * (frame_number / ten_minute_frames)) +
      (((frame_number % ten_minute_frames) - dropped_count) / minute_frames);
  const auto label_number = frame_number + (dropped_count * short_minute_count);
  const auto seconds = static_cast<int>(label_number / definition.labels_per_second);
  return {seconds / 3600, seconds / 60 % 60, seconds % 60,
          static_cast<int>(label_number % definition.labels_per_second)};
}

Duration Timecode::get_elapsed_time() const {
  return get_frame_rate(rate).get_frame_start(ShowFrame(frame_number)).time_since_epoch();
}

Timecode Timecode::convert_label(TimecodeRate other_rate) const {
  auto label = get_label();
  label.frames = static_cast<int>(label.frames * get_definition(other_rate).labels_per_second /
                                  get_definition(rate).labels_per_second);
  return count_frames(label, other_rate);
}

Timecode Timecode::add_frames(std::int64_t frame_count) const {
  return {rate, (frame_number + frame_count) % get_day_frame_count(rate)};
}

Result<Timecode> make_timecode(TimecodeLabel label, TimecodeRate rate) {
  const auto [hours, minutes, seconds, frames] = label;
  const auto labels_per_second = get_definition(rate).labels_per_second;
  if (std::min({hours, minutes, seconds, frames}) < 0 || hours >= 24 || minutes >= 60 ||
      seconds >= 60 || frames >= labels_per_second) {
    return make_error(
        "timecode {:02}:{:02}:{:02}:{:02} is out of range; the maximum at {} fps is 23:59:59:{}",
        hours, minutes, seconds, frames, get_rate_name(rate), labels_per_second - 1);
  }
  return count_frames(label, rate);
}

Result<Timecode> parse_timecode(std::string_view text, TimecodeRate rate) {
  TimecodeLabel label;
  auto rest = text;
  for (auto* field : {&label.hours, &label.minutes, &label.seconds, &label.frames}) {
    const auto digits = field == &label.frames ? rest : rest.substr(0, rest.find_first_of(":;.,"));
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), *field);
    if (error != std::errc{} || end != digits.end())
      return make_error("timecode \"{}\" must have the form HH:MM:SS:FF", text);
    rest.remove_prefix(std::min(rest.size(), digits.size() + 1));
  }
  return make_timecode(label, rate);
}

std::string format_timecode(Timecode timecode) {
  const auto [hours, minutes, seconds, frames] = timecode.get_label();
  return fmt::format("{:02}:{:02}:{:02}{}{:02}", hours, minutes, seconds,
                     timecode.rate == TimecodeRate::k2997Drop ? ';' : ':', frames);
}

FrameRate get_frame_rate(TimecodeRate rate) {
  return get_definition(rate).frame_rate;
}

std::int64_t get_day_frame_count(TimecodeRate rate) {
  return count_frames({.hours = 24}, rate).frame_number;
}

Duration get_day_duration(TimecodeRate rate) {
  return Timecode{rate, get_day_frame_count(rate)}.get_elapsed_time();
}

std::int64_t floor_to_days(Duration duration, TimecodeRate rate) {
  const auto day = get_day_duration(rate);
  return (duration / day) - (duration % day < Duration() ? 1 : 0);
}

Duration round_to_days(Duration duration, TimecodeRate rate) {
  const auto day = get_day_duration(rate);
  return floor_to_days(duration + (day / 2), rate) * day;
}

std::string_view get_rate_name(TimecodeRate rate) {
  return get_definition(rate).name;
}

Result<TimecodeRate> parse_timecode_rate(std::string_view text) {
  std::string name;
  for (const unsigned char character : text) {
    if (character != ' ') name += static_cast<char>(std::tolower(character));
  }
  if (name == "29.97ndf") return TimecodeRate::k2997;
  const auto* found = std::ranges::find(kRates, name, &RateDefinition::name);
  if (found != kRates.end()) return static_cast<TimecodeRate>(found - kRates.begin());
  return make_error("timecode rate \"{}\" must be 24, 25, 29.97, 29.97df or 30", text);
}

}  // namespace cuelock
