#include "showfile/field_values.h"

#include "showfile/action_fields.h"
#include "showfile/show_fixtures.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

TEST(FieldValuesTest, ReadsEachFormOfTime) {
  for (const char* text : {"90", "90.0", "90s", "90 Sec", "1:30", "01:30.00", "0:01:30", "5400f",
                           "5400 frames", "90000ms", "89.995"}) {
    EXPECT_EQ(get_value(parse_time(text, {60, 1})), 5400) << text;
  }
  EXPECT_EQ(get_value(parse_time("3:00:00", {60000, 1001})), 647353);
  EXPECT_EQ(get_value(parse_time("12", {60, 1}, TimeUnit::kFrames)), 12);
  EXPECT_EQ(get_value(parse_time("0:02", {60, 1}, TimeUnit::kFrames)), 120);
}

TEST(FieldValuesTest, RefusesMalformedTimes) {
  for (const char* text :
       {"", ".", "-1", "1:60", "1.5:00", "1:2:3:4", "1:", "1.5f", "1.000f", "1:30f", "2 min", "2m",
        "1e3", "nan", "5%", "1 000", "99999999999", "1:30:00 AM"}) {
    EXPECT_FALSE(parse_time(text, {60, 1})) << text;
  }
}

RC_GTEST_PROP(FieldValuesTest, RoundsTimesToTheNearestFrame, ()) {
  const auto rate = *rc::gen::element(FrameRate{24, 1}, FrameRate{60, 1}, FrameRate{30000, 1001});
  const std::int64_t milliseconds = draw_integer(10'000'000);
  const auto text = fmt::format("{}:{:02}.{:03}", milliseconds / 60000, milliseconds / 1000 % 60,
                                milliseconds % 1000);
  const auto frame_count = get_value(parse_time(text, rate));
  RC_ASSERT(std::abs((frame_count * rate.denominator * 1000) - (milliseconds * rate.numerator)) <=
            rate.denominator * 500);
}

TEST(FieldValuesTest, ReadsEveryExportedOpacity) {
  for (std::int64_t opacity = 0; opacity <= kFullOpacity; ++opacity) {
    ASSERT_EQ(get_value(parse_opacity(fmt::format("{}", encode_opacity(opacity)))), opacity);
  }
  EXPECT_EQ(get_value(parse_opacity("50 %")), quantize_opacity(0.5));
  for (const char* text : {"", "%", "50", "101%", "-0.1", "nan", "0.5x"})
    EXPECT_FALSE(parse_opacity(text)) << text;
}

TEST(FieldValuesTest, RefusesTriggersThatTheRateLacks) {
  EXPECT_EQ(get_value(parse_trigger("00:01:00;02", TimecodeRate::k2997Drop)), 1800);
  EXPECT_THAT(get_error(parse_trigger("00:01:00;00", TimecodeRate::k2997Drop)), HasSubstr("skips"));
  EXPECT_THAT(get_error(parse_trigger("00:01:00;02", TimecodeRate::k30)), HasSubstr("drop-frame"));
  EXPECT_THAT(get_error(parse_trigger("00:01:00:25", TimecodeRate::k25)), HasSubstr("range"));
  EXPECT_THAT(get_error(parse_trigger("00:01:00.5", TimecodeRate::k25)), HasSubstr("ambiguous"));
}

}  // namespace
}  // namespace cuelock
