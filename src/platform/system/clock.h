#pragma once

#include <sys/socket.h>

#include <ctime>

#include "base/time.h"

namespace cuelock {

/// CLOCK_MONOTONIC_RAW, which no time service adjusts. It is the local time of every node.
[[nodiscard]] LocalTime read_monotonic_clock();
/// CLOCK_MONOTONIC, which a time service slews. It is only for recorded times, which other programs
/// compare with their own: those of frame logs, client histories and host stalls.
[[nodiscard]] LocalTime read_slewed_clock();
/// Converts a result of `read_monotonic_clock` from the last few milliseconds to CLOCK_MONOTONIC.
[[nodiscard]] LocalTime to_slewed_time(LocalTime time);
/// CLOCK_REALTIME.
[[nodiscard]] WallTime read_wall_time();
/// The CPU time that the calling thread has used.
[[nodiscard]] Duration read_thread_cpu_time();

/// A negative `duration` becomes zero.
[[nodiscard]] timespec to_timespec(Duration duration);
/// A timeout for `ppoll`, which measures it on CLOCK_MONOTONIC. It may expire before `deadline`.
[[nodiscard]] Duration get_kernel_timeout(LocalTime deadline);

/// The size of the control buffer that holds one receive timestamp.
inline constexpr std::size_t kTimestampControlBytes = CMSG_SPACE(sizeof(timespec));

/// Sets SO_TIMESTAMPNS on `socket`.
void enable_receive_timestamps(int socket);

/// The time at which the kernel received `message`, or the current time if it has no timestamp.
/// The result is clamped to [`earliest`, now]. Pass the last time at which the socket was known to
/// be empty.
[[nodiscard]] LocalTime get_arrival_time(const msghdr& message, LocalTime earliest);

}  // namespace cuelock
