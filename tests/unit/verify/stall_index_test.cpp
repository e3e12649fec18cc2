#include "verify/checks/stall_index.h"

#include <gtest/gtest.h>

namespace cuelock::verify {
namespace {

TEST(StallIndex, CountsOverlapsOnce) {
  const auto make_interval = [](Duration start, Duration end) {
    return TimeInterval{LocalTime(start), LocalTime(end)};
  };
  const StallIndex stalls({make_interval(20ms, 21ms), make_interval(0ms, 5ms),
                           make_interval(1ms, 2ms), make_interval(4ms, 8ms)});
  EXPECT_EQ(stalls.measure_overlap({kDistantPast, kDistantFuture}), 9ms);
}

}  // namespace
}  // namespace cuelock::verify
