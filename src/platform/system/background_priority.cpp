#include "system/background_priority.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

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

}  // namespace cuelock
