#include "system/clock.h"

#include <algorithm>

#include "system/clock_history.h"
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

/// A preemption between the readings would look like a step, so it causes a retry. The raw clock is
/// read last, so the remaining skew cannot make an arrival time early.
ClockReadings read_all_clocks() {
  ClockReadings readings{.raw = read_monotonic_clock()};
  for (int attempt = 0; attempt < kMaxReadingAttempts; ++attempt) {
    const LocalTime before = readings.raw;
    readings.wall = read_wall_time();
    readings.slewed = read_clock(CLOCK_MONOTONIC);
    readings.raw = read_monotonic_clock();
    if (readings.raw - before <= kMaxReadingSkew) break;
  }
  return readings;
}

const ClockHistory& update_clock_history() {
  thread_local ClockHistory history(read_all_clocks());
  history.add_readings(read_all_clocks());
  return history;
}

}  // namespace

LocalTime read_monotonic_clock() {
  return LocalTime(read_clock(CLOCK_MONOTONIC_RAW));
}

LocalTime read_slewed_clock() {
  return LocalTime(read_clock(CLOCK_MONOTONIC));
}

LocalTime to_slewed_time(LocalTime time) {
  const auto now = read_all_clocks();
  return LocalTime(now.slewed - (now.raw - time));
}

WallTime read_wall_time() {
  return WallTime(read_clock(CLOCK_REALTIME));
}

Duration read_thread_cpu_time() {
  return read_clock(CLOCK_THREAD_CPUTIME_ID);
}

timespec to_timespec(Duration duration) {
  duration = std::max(duration, Duration::zero());
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

Duration get_kernel_timeout(LocalTime deadline) {
  const auto& history = update_clock_history();
  return history.to_kernel_timeout(deadline - history.get_latest().raw);
}

void enable_receive_timestamps(int socket) {
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

LocalTime get_arrival_time(const msghdr& message, LocalTime earliest) {
  const auto& history = update_clock_history();
  const auto now = history.get_latest().raw;
  const auto timestamp = find_control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!timestamp) return now;
  return std::min(std::max(history.to_raw_time(WallTime(to_duration(*timestamp))), earliest), now);
}

}  // namespace cuelock
