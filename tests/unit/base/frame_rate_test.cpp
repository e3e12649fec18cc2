#include "base/frame_rate.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace cuelock {
namespace {

RC_GTEST_PROP(FrameRate, FrameStartIsTheFirstNanosecondOfTheFrame, (std::int32_t number)) {
  const ShowFrame frame(number);
  for (const auto rate :
       {FrameRate{24, 1}, FrameRate{50, 1}, FrameRate{60, 1}, FrameRate{60000, 1001}}) {
    RC_ASSERT(rate.get_frame_at(rate.get_frame_start(frame)) == frame);
    RC_ASSERT(rate.get_frame_at(rate.get_frame_start(frame) - 1ns) == frame - 1);
  }
}

TEST(FrameRate, FractionalRateAccumulatesNoError) {
  const FrameRate rate{60000, 1001};
  EXPECT_EQ(rate.get_frame_start(ShowFrame(6'000'000)), ShowTime(100'100s));
  EXPECT_EQ(rate.count_frames(50ms), 3);
  EXPECT_EQ((FrameRate{50, 1}.count_frames(50ms)), 3);
  EXPECT_EQ((FrameRate{120, 1}.count_frames(50ms)), 6);
}

TEST(FrameRate, ParsesIntegersFractionsAndNtscAbbreviations) {
  EXPECT_EQ(parse_frame_rate("50").value(), (FrameRate{50, 1}));
  EXPECT_EQ(parse_frame_rate("60000/1001").value(), (FrameRate{60000, 1001}));
  EXPECT_EQ(format_frame_rate(parse_frame_rate("29.97").value()), "30000/1001");
  for (const auto* text : {"", "0", "-60", "60/", "60/0", "1/2", "241", "60fps", "59.9"}) {
    EXPECT_FALSE(parse_frame_rate(text).has_value()) << text;
  }
}

}  // namespace
}  // namespace cuelock
