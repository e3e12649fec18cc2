#pragma once

#include <sys/socket.h>

#include <ctime>

#include "base/time.h"

namespace cuelock {

/// CLOCK_MONOTONIC.
[[nodiscard]] LocalTime read_monotonic_clock();
/// The CPU time that the calling thread has used.
[[nodiscard]] Duration read_thread_cpu_time();

/// A negative `duration` becomes zero.
[[nodiscard]] timespec to_timespec(Duration duration);

/// The size of the control buffer that holds one receive timestamp.
inline constexpr std::size_t kTimestampControlBytes = CMSG_SPACE(sizeof(timespec));

/// Sets SO_TIMESTAMPNS on `socket`.
void enable_receive_timestamps(int socket);

/// The time at which the kernel received `message`, or the current time if it has no timestamp.
/// The kernel stamps with CLOCK_REALTIME, so only the age of the timestamp is used. The result is
/// clamped to [`earliest`, now], which bounds the effect of a wall-clock jump. Pass the last time
/// at which the socket was known to be empty.
[[nodiscard]] LocalTime get_arrival_time(const msghdr& message, LocalTime earliest);

}  // namespace cuelock
