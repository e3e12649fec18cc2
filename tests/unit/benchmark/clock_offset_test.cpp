#include "benchmark/results/clock_offset.h"

#include <gtest/gtest.h>

#include <random>

namespace cuelock {
namespace {

TEST(ClockOffset, BoundsTheErrorWithDriftAndAsymmetricDelays) {
  const auto read_remote_clock = [](LocalTime time) {
    return time + 900h + (time.time_since_epoch() / 4000);
  };
  std::mt19937_64 generator(1);
  std::uniform_int_distribution<int> draw_delay_us(0, 1500);
  std::vector<OffsetSample> samples;
  for (LocalTime sent_at; sent_at <= LocalTime(60s); sent_at += 2s) {
    const LocalTime read_at = sent_at + (draw_delay_us(generator) * 1us);
    samples.push_back(make_offset_sample(sent_at, read_remote_clock(read_at), read_at + 100us));
  }
  const ClockOffset clock(samples);
  const Duration bound = clock.get_error_bound();
  EXPECT_LE(bound, 800us);
  for (LocalTime time(1s); time < LocalTime(60s); time += 70ms) {
    const LocalTime remote_time = read_remote_clock(time);
    EXPECT_LE(std::chrono::abs(time + clock.get_offset(time) - remote_time), bound);
    EXPECT_LE(std::chrono::abs(clock.to_local_time(remote_time) - time), bound);
  }
}

TEST(ClockOffset, AddsAStepToTheBound) {
  const ClockOffset clock({{LocalTime(0s), 5s, 1ms}, {LocalTime(2s), 4s, 2ms}});
  EXPECT_EQ(clock.get_error_bound(), 1002ms);
}

TEST(ClockOffset, KeepsTheOffsetOfASingleSample) {
  const ClockOffset clock({{LocalTime(7s), -3h}});
  EXPECT_EQ(clock.get_offset(LocalTime(1s)), -3h);
  EXPECT_EQ(clock.to_local_time(LocalTime(9s)), LocalTime(9s + 3h));
  EXPECT_EQ(clock.get_error_bound(), 0s);
}

}  // namespace
}  // namespace cuelock
