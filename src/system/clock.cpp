#include "system/clock.h"

#include <algorithm>

#include "system/socket.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr Duration kMaxReadingSkew = 5us;
constexpr int kMaxReadingAttempts = 4;

Duration to_duration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  check_system_call(::clock_gettime(clock, &time), "clock_gettime");
  return to_duration(time);
}

struct ClockReadings {
  Duration realtime{};
  LocalTime monotonic;
};

/// A preemption between the two readings would be added to the arrival time, so it causes a retry.
ClockReadings read_both_clocks() {
  ClockReadings readings{.monotonic = read_monotonic_clock()};
  for (int attempt = 0; attempt < kMaxReadingAttempts; ++attempt) {
    const LocalTime before = readings.monotonic;
    readings = {read_clock(CLOCK_REALTIME), read_monotonic_clock()};
    if (readings.monotonic - before <= kMaxReadingSkew) break;
  }
  return readings;
}

}  // namespace

LocalTime read_monotonic_clock() {
  return LocalTime(read_clock(CLOCK_MONOTONIC));
}

Duration read_thread_cpu_time() {
  return read_clock(CLOCK_THREAD_CPUTIME_ID);
}

timespec to_timespec(Duration duration) {
  duration = std::max(duration, Duration::zero());
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

void enable_receive_timestamps(int socket) {
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

LocalTime get_arrival_time(const msghdr& message, LocalTime earliest) {
  const auto [realtime, now] = read_both_clocks();
  const auto timestamp = find_control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  const Duration age = timestamp ? realtime - to_duration(*timestamp) : Duration();
  return std::min(std::max(now - age, earliest), now);
}

}  // namespace cuelock
