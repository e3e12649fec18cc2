#include "consensus/round_trip_monitor.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

/// Two seconds of replies that arrive 30 ms after their probes.
RoundTripMonitor observe_replies(Duration sink_delay) {
  RoundTripMonitor monitor;
  for (LocalTime time; time < LocalTime(2s); time += 250ms) {
    monitor.add_reply({.probe_sent_at = time, .locked = true, .sent_at = ShowTime(sink_delay)},
                      time + 30ms);
  }
  return monitor;
}

TEST(RoundTripMonitorTest, TimeInTheSinkIsNoDelayOfTheLink) {
  EXPECT_TRUE(observe_replies(0ms).is_slow());
  EXPECT_FALSE(observe_replies(29ms).is_slow());
  EXPECT_TRUE(observe_replies(29ms).is_fast(LocalTime(2s)));
}

}  // namespace
}  // namespace cuelock
