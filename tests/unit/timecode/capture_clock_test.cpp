#include "timecode/capture_clock.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

/// Mono, 16 bits, 48 kHz.
constexpr std::size_t kBytesPerMs = 96;
constexpr LocalTime kOrigin(1h);

class CaptureClockTest : public testing::Test {
 protected:
  std::optional<LocalTime> read_audio(Duration length, Duration arrival_offset) {
    position_ += length;
    return clock_.observe_read(length / 1ms * kBytesPerMs, position_, kOrigin + arrival_offset);
  }

  CaptureClock clock_;
  Duration position_{};
};

TEST_F(CaptureClockTest, BacklogOfABlockedWriterHasNoTime) {
  EXPECT_EQ(read_audio(5ms, 5ms), kOrigin);
  EXPECT_EQ(read_audio(640ms, 2s), std::nullopt);
  while (position_ < 2s) EXPECT_EQ(read_audio(5ms, 2s), std::nullopt);
  while (position_ < 2100ms) read_audio(5ms, position_ + 5ms);
  EXPECT_EQ(read_audio(5ms, position_ + 5ms), kOrigin);
}

TEST_F(CaptureClockTest, LargeBlocksAndAWriterThatResumesAreDatedAtOnce) {
  EXPECT_EQ(read_audio(500ms, 500ms), kOrigin);
  EXPECT_EQ(read_audio(500ms, 1s), kOrigin);
  EXPECT_EQ(read_audio(5ms, 4005ms), kOrigin + 3s);
}

}  // namespace
}  // namespace cuelock
