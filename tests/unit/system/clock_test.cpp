#include "system/clock.h"

#include <gtest/gtest.h>

#include <array>
#include <cstring>

namespace cuelock {
namespace {

/// The arrival time of a message whose kernel timestamp is `age` before the wall clock.
LocalTime convert_timestamp(Duration age, LocalTime earliest) {
  alignas(cmsghdr) std::array<char, kTimestampControlBytes> buffer{};
  const cmsghdr header{CMSG_LEN(sizeof(timespec)), SOL_SOCKET, SCM_TIMESTAMPNS};
  const timespec timestamp = to_timespec(std::chrono::system_clock::now().time_since_epoch() - age);
  std::memcpy(buffer.data(), &header, sizeof(header));
  std::memcpy(&buffer[CMSG_LEN(0)], &timestamp, sizeof(timestamp));
  return get_arrival_time({.msg_control = buffer.data(), .msg_controllen = buffer.size()},
                          earliest);
}

TEST(ArrivalTime, SubtractsTheAgeOfTheTimestamp) {
  const LocalTime before = read_monotonic_clock();
  const LocalTime arrival = convert_timestamp(10s, kDistantPast);
  EXPECT_GE(arrival, before - 10s);
  EXPECT_LE(arrival, read_monotonic_clock() - 10s);
}

TEST(ArrivalTime, IsClampedAfterAForwardWallClockJump) {
  const LocalTime earliest = read_monotonic_clock() - 1ms;
  EXPECT_EQ(convert_timestamp(1h, earliest), earliest);
}

TEST(ArrivalTime, IsTheCurrentTimeAfterABackwardJumpOrWithoutATimestamp) {
  const LocalTime before = read_monotonic_clock();
  for (const LocalTime arrival :
       {convert_timestamp(-1h, kDistantPast), get_arrival_time({}, kDistantPast)}) {
    EXPECT_GE(arrival, before);
    EXPECT_LE(arrival, read_monotonic_clock());
  }
}

}  // namespace
}  // namespace cuelock
