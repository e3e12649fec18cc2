#include "timecode/capture_clock.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

constexpr LocalTime kOrigin(1h);

class CaptureClockTest : public testing::Test {
 protected:
  std::optional<LocalTime> read_audio(Duration length, Duration arrival_offset) {
    position_ += length;
    return clock_.observe_read(position_, kOrigin + arrival_offset);
  }

  /// 105 ms in real time. Returns the last result.
  std::optional<LocalTime> read_steadily(Duration delay = {}) {
    for (int count = 0; count < 20; ++count) read_audio(5ms, position_ + 5ms + delay);
    return read_audio(5ms, position_ + 5ms + delay);
  }

  /// The writer resumes at `time`, and writes 5 ms of audio per `interval` until it has caught up.
  void expect_no_late_origin(Duration time, Duration interval) {
    for (; position_ + 5ms < time; time += interval) {
      const auto origin = read_audio(5ms, time);
      if (!origin) continue;
      ASSERT_LE(time - position_, 25ms) << interval / 1us;
      ASSERT_EQ(*origin, kOrigin + (time - position_)) << interval / 1us;
    }
    EXPECT_EQ(read_steadily(), kOrigin);
  }

  CaptureClock clock_;
  Duration position_{};
};

TEST_F(CaptureClockTest, BacklogOfABlockedWriterHasNoTime) {
  EXPECT_EQ(read_steadily(), kOrigin);
  EXPECT_EQ(read_audio(640ms, 2s), std::nullopt);
  expect_no_late_origin(2s, {});
}

TEST_F(CaptureClockTest, BacklogInSmallWritesIsNotDatedLate) {
  EXPECT_EQ(read_steadily(), kOrigin);
  for (const Duration interval : {0us, 500us, 2500us, 4500us})
    expect_no_late_origin(position_ + 300ms, interval);
}

TEST_F(CaptureClockTest, BacklogAtTheStartIsNotDatedLate) {
  expect_no_late_origin(2s, 500us);
}

TEST_F(CaptureClockTest, FollowsLargeBlocksAndAWriterThatHasLostSamples) {
  read_audio(500ms, 500ms);
  EXPECT_EQ(read_audio(500ms, 1s), kOrigin);
  EXPECT_EQ(read_steadily(3s), kOrigin + 3s);
}

}  // namespace
}  // namespace cuelock
