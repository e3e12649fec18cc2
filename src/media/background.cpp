#include "media/background.h"

#include <poll.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>

#include "system/clock.h"

namespace cuelock {

void enter_background(const char* thread_name, BackgroundPriority priority) {
  constexpr int kNiceValue = 5;
  // From ioprio_set(2). <linux/ioprio.h> does not compile as C++ in all kernel versions.
  constexpr int kIoprioWhoProcess = 1;
  constexpr unsigned kIoprioIdle = 3U << 13U;
  constexpr unsigned kIoprioLowestBestEffort = (2U << 13U) | 7U;
  const bool is_idle = priority == BackgroundPriority::kIdle;
  const sched_param parameters{};
  ::pthread_setname_np(::pthread_self(), thread_name);
  ::syscall(SYS_ioprio_set, kIoprioWhoProcess, 0, is_idle ? kIoprioIdle : kIoprioLowestBestEffort);
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceValue);
  ::sched_setscheduler(0, is_idle ? SCHED_IDLE : SCHED_OTHER, &parameters);
}

bool StopSignal::wait_for_events(int descriptor, std::int16_t events, Duration timeout) const {
  std::array<pollfd, 2> entries{{{get_descriptor(), POLLIN}, {descriptor, events}}};
  const timespec limit = to_timespec(timeout);
  return ::ppoll(entries.data(), entries.size(), &limit, nullptr) > 0 && entries[0].revents == 0;
}

}  // namespace cuelock
