#include "base/timecode.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace cuelock {
namespace {

using enum TimecodeRate;

constexpr std::array kAllRates{k24, k25, k2997Drop, k30, k2997};

TEST(Timecode, RoundTripsTheLabelsAroundDroppedFrames) {
  for (const auto& [frame_number, label] : {std::pair{1798, "00:00:59;28"},
                                            {1799, "00:00:59;29"},
                                            {1800, "00:01:00;02"},
                                            {17981, "00:09:59;29"},
                                            {17982, "00:10:00;00"}}) {
    EXPECT_EQ(format_timecode({k2997Drop, frame_number}), label);
    EXPECT_EQ(parse_timecode(label, k2997Drop).value().frame_number, frame_number);
  }
}

TEST(Timecode, MatchesTheExamplesOfMidiShowControl) {
  const auto rounded = parse_timecode("00:22:00;00", k2997Drop).value();
  EXPECT_EQ(format_timecode(rounded), "00:22:00;02");
  EXPECT_EQ(format_timecode({k30, rounded.frame_number}), "00:21:58:22");
}

/// Counts as a display does, without the arithmetic under test.
void increment_label(TimecodeLabel& label, bool drops_frames) {
  if (++label.frames < 30) return;
  label.frames = 0;
  if (++label.seconds < 60) return;
  label.seconds = 0;
  if (++label.minutes == 60) label = {label.hours + 1};
  if (drops_frames && label.minutes % 10 != 0) label.frames = 2;
}

TEST(Timecode, NinetyMinutesMatchExactRationalArithmetic) {
  for (const auto rate : {k2997Drop, k2997}) {
    Timecode timecode{rate};
    for (TimecodeLabel label; label != TimecodeLabel{1, 30}; ++timecode.frame_number) {
      ASSERT_EQ(timecode.get_label(), label);
      ASSERT_EQ(make_timecode(label, rate).value(), timecode);
      // A frame lasts 100,100,000/3 ns, and its start is rounded up.
      const auto error_thirds =
          (3 * timecode.get_elapsed_time().count()) - (timecode.frame_number * 100'100'000);
      ASSERT_TRUE(error_thirds >= 0 && error_thirds < 3) << format_timecode(timecode);
      increment_label(label, rate == k2997Drop);
    }
    EXPECT_EQ(timecode.get_elapsed_time(), rate == k2997 ? 5'405'400'000us : 5'399'994'600us);
  }
}

TEST(Timecode, RefusesMalformedAndOutOfRangeText) {
  for (const auto* text :
       {"", "1:2:3", "1:2:3:", "1:2:3:4:5", "24:00:00:00", "00:60:00:00", "00:00:60:00",
        "00:00:00:25", "-1:00:00:00", "1:2:3:x", "99999999999:0:0:0"}) {
    EXPECT_FALSE(parse_timecode(text, k25).has_value()) << text;
  }
  EXPECT_EQ(parse_timecode("1.0,20;0", k25).value().frame_number, 3620 * 25);
}

TEST(Timecode, ParsesRateNames) {
  for (const auto rate : kAllRates)
    EXPECT_EQ(parse_timecode_rate(get_rate_name(rate)).value(), rate);
  EXPECT_EQ(parse_timecode_rate("29.97 NDF").value(), k2997);
  EXPECT_FALSE(parse_timecode_rate("60").has_value());
}

RC_GTEST_PROP(Timecode, TextRoundTripsAndConversionKeepsTheSecond, ()) {
  const auto frame_number = *rc::gen::resize(100, rc::gen::inRange(0, 24 * 86'400));
  for (const auto rate : kAllRates) {
    const Timecode timecode{rate, frame_number};
    const auto text = format_timecode(timecode);
    RC_ASSERT(parse_timecode(text, rate).value() == timecode);
    for (const auto other_rate : kAllRates)
      RC_ASSERT(format_timecode(timecode.convert_label(other_rate)).starts_with(text.substr(0, 8)));
  }
}

}  // namespace
}  // namespace cuelock
