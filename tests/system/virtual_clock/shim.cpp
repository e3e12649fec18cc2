// An LD_PRELOAD library that gives a process the virtual time of shared_clock.h: in clock readings,
// timeouts, receive timestamps and the file times of `stat`.
//
// VIRTUAL_CLOCK_PATH names the clock. Without it, every function has the host's behaviour.

// The fortified inline definitions of `poll` and `ppoll` would conflict with those below.
#undef _FORTIFY_SOURCE

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <utility>

#include "shared_clock.h"

namespace {

using virtual_clock::kBillion;
using virtual_clock::SharedClock;
using virtual_clock::to_nanoseconds;
using virtual_clock::to_timespec;

constexpr std::int64_t kThousand = 1'000;
constexpr std::int64_t kMillion = 1'000'000;
/// Without this minimum, a real-time thread with a near deadline would spin during a pause.
constexpr std::int64_t kMinPausedTimeoutNs = 1'000'000;
/// A longer timeout or later deadline could overflow in nanoseconds, and goes to the host
/// unchanged.
constexpr std::int64_t kMaxTimeS = 4 * kBillion;

std::atomic<const SharedClock*> attached_clock;
std::int64_t namespace_offset_ns = 0;

/// Has no initialization guard, because the guard of libc++, as in Chromium, calls `syscall`.
template <auto Function>
auto find_original(const char* name) {
  static constinit std::atomic<void*> original;
  if (original.load() == nullptr) original = ::dlsym(RTLD_NEXT, name);
  return reinterpret_cast<decltype(Function)>(original.load());
}

std::int64_t read_host_clock(clockid_t clock) {
  timespec time{};
  find_original<::clock_gettime>("clock_gettime")(clock, &time);
  return to_nanoseconds(time);
}

/// One POSIX clock in virtual time.
struct VirtualClock {
  const SharedClock* shared = nullptr;
  std::int64_t origin_ns = 0;

  [[nodiscard]] std::int64_t read_time() const {
    return origin_ns + shared->read_time(read_host_clock).virtual_ns;
  }

  /// A host timeout that may expire before `deadline_ns`, and is 0 only after it.
  [[nodiscard]] std::int64_t get_host_timeout(std::int64_t deadline_ns) const {
    const auto reading = shared->read_time(read_host_clock);
    const auto remaining_ns = deadline_ns - origin_ns - reading.virtual_ns;
    if (remaining_ns <= 0) return 0;
    return reading.is_paused() ? std::max(remaining_ns, kMinPausedTimeoutNs) : remaining_ns;
  }

  void convert_timestamp(timespec& time) const {
    if (time.tv_sec > 0 && time.tv_sec < kMaxTimeS)
      time = to_timespec(origin_ns + shared->to_virtual_time(to_nanoseconds(time) - origin_ns));
  }
};

std::optional<VirtualClock> find_clock(clockid_t clock) {
  const auto* shared = attached_clock.load();
  if (shared == nullptr) return std::nullopt;
  switch (clock) {
    case CLOCK_MONOTONIC:
      return VirtualClock{shared, shared->origins.monotonic_ns + namespace_offset_ns};
    case CLOCK_MONOTONIC_RAW:
      return VirtualClock{shared, shared->origins.raw_ns + namespace_offset_ns};
    case CLOCK_REALTIME:
      return VirtualClock{shared, shared->origins.realtime_ns};
    default:
      return std::nullopt;
  }
}

bool is_convertible(const timespec* time) {
  return time != nullptr && time->tv_sec >= 0 && time->tv_sec < kMaxTimeS && time->tv_nsec >= 0 &&
         time->tv_nsec < kBillion && to_nanoseconds(*time) > 0;
}

/// Repeats `wait`, which takes a host timeout and returns 0 if it expires, for a virtual `timeout`.
int wait_with_timeout(const timespec* timeout, auto wait) {
  const auto clock = find_clock(CLOCK_MONOTONIC);
  if (!clock || !is_convertible(timeout)) return wait(timeout);
  const auto deadline_ns = clock->read_time() + to_nanoseconds(*timeout);
  for (;;) {
    const auto host_timeout = to_timespec(clock->get_host_timeout(deadline_ns));
    const int result = wait(&host_timeout);
    if (result != 0 || clock->read_time() >= deadline_ns) return result;
  }
}

/// Repeats `wait`, which takes a host deadline and returns an error number, until a virtual
/// `deadline` on `clock_id`.
int wait_with_deadline(clockid_t clock_id, const timespec* deadline, auto wait) {
  const auto clock = find_clock(clock_id);
  if (!clock || !is_convertible(deadline)) return wait(deadline);
  const auto deadline_ns = to_nanoseconds(*deadline);
  for (;;) {
    // In this order, a stall between the two readings makes the host deadline early, not late.
    const auto host_ns = read_host_clock(clock_id);
    const auto host_deadline = to_timespec(host_ns + clock->get_host_timeout(deadline_ns));
    const int error = wait(&host_deadline);
    if (error != ETIMEDOUT || clock->read_time() >= deadline_ns) return error;
  }
}

int set_error_number(int error) {
  if (error == 0) return 0;
  errno = error;
  return -1;
}

int round_up_to_milliseconds(const timespec& timeout) {
  return static_cast<int>((to_nanoseconds(timeout) + kMillion - 1) / kMillion);
}

void convert_receive_timestamp(msghdr& message) {
  const auto clock = find_clock(CLOCK_REALTIME);
  for (auto* header = CMSG_FIRSTHDR(&message); clock && header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_TIMESTAMPNS) continue;
    timespec time{};
    std::memcpy(&time, CMSG_DATA(header), sizeof time);
    clock->convert_timestamp(time);
    std::memcpy(CMSG_DATA(header), &time, sizeof time);
  }
}

}  // namespace

/// Switches to the clock at `path`, or to the host's clock if `path` is null. The previous clock
/// stays mapped, because other threads may be waiting on it.
extern "C" void attach_virtual_clock(const char* path) {
  if (path == nullptr) return attached_clock.store(nullptr);
  const int file = ::open(path, O_RDONLY | O_CLOEXEC);
  void* memory =
      file < 0 ? MAP_FAILED : ::mmap(nullptr, sizeof(SharedClock), PROT_READ, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) {
    std::perror("virtual_clock_shim: cannot map VIRTUAL_CLOCK_PATH");
    std::abort();
  }
  ::close(file);
  namespace_offset_ns = virtual_clock::read_namespace_offset();
  attached_clock = static_cast<const SharedClock*>(memory);
}

[[gnu::constructor]] static void attach_inherited_clock() {
  attach_virtual_clock(::secure_getenv("VIRTUAL_CLOCK_PATH"));
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.

int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const auto clock = find_clock(clock_id);
  if (!clock) return find_original<::clock_gettime>("clock_gettime")(clock_id, time);
  *time = to_timespec(clock->read_time());
  return 0;
}

int gettimeofday(timeval* time, void* /*zone*/) noexcept {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  *time = {now.tv_sec, now.tv_nsec / kThousand};
  return 0;
}

time_t time(time_t* result) noexcept {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}

int ppoll(pollfd* descriptors, nfds_t count, const timespec* timeout, const sigset_t* signals) {
  return wait_with_timeout(timeout, [&](const timespec* host_timeout) {
    return find_original<::ppoll>("ppoll")(descriptors, count, host_timeout, signals);
  });
}

int poll(pollfd* descriptors, nfds_t count, int timeout_ms) {
  const auto original = find_original<::poll>("poll");
  if (timeout_ms <= 0) return original(descriptors, count, timeout_ms);
  const auto timeout = to_timespec(timeout_ms * kMillion);
  return wait_with_timeout(&timeout, [&](const timespec* host_timeout) {
    return original(descriptors, count, round_up_to_milliseconds(*host_timeout));
  });
}

int epoll_wait(int descriptor, epoll_event* events, int capacity, int timeout_ms) {
  const auto original = find_original<::epoll_wait>("epoll_wait");
  if (timeout_ms <= 0) return original(descriptor, events, capacity, timeout_ms);
  const auto timeout = to_timespec(timeout_ms * kMillion);
  return wait_with_timeout(&timeout, [&](const timespec* host_timeout) {
    return original(descriptor, events, capacity, round_up_to_milliseconds(*host_timeout));
  });
}

int select(int count, fd_set* readable, fd_set* writable, fd_set* exceptional, timeval* timeout) {
  const auto clock = find_clock(CLOCK_MONOTONIC);
  if (!clock || timeout == nullptr || count > FD_SETSIZE || timeout->tv_sec >= kMaxTimeS)
    return find_original<::select>("select")(count, readable, writable, exceptional, timeout);
  // An expired call clears the sets.
  const std::array sets{readable, writable, exceptional};
  const auto byte_count = static_cast<std::size_t>((count + 7) / 8);
  std::array<fd_set, 3> copies{};
  for (std::size_t index = 0; index < sets.size(); ++index) {
    if (sets.at(index) != nullptr) std::memcpy(&copies.at(index), sets.at(index), byte_count);
  }
  const auto duration = to_timespec((timeout->tv_sec * kBillion) + (timeout->tv_usec * kThousand));
  const auto deadline_ns = clock->read_time() + to_nanoseconds(duration);
  const int result = wait_with_timeout(&duration, [&](const timespec* host_timeout) {
    for (std::size_t index = 0; index < sets.size(); ++index) {
      if (sets.at(index) != nullptr) std::memcpy(sets.at(index), &copies.at(index), byte_count);
    }
    return ::pselect(count, readable, writable, exceptional, host_timeout, nullptr);
  });
  const auto remaining = to_timespec(std::max<std::int64_t>(deadline_ns - clock->read_time(), 0));
  *timeout = {remaining.tv_sec, remaining.tv_nsec / kThousand};
  return result;
}

/// The timer may expire early. Asio, its only user, then reads the clock and sets it again.
int timerfd_settime(int descriptor, int flags, const itimerspec* value,
                    itimerspec* previous) noexcept {
  auto host_value = *value;
  const auto clock = find_clock(CLOCK_MONOTONIC);
  if (clock && flags == 0 && is_convertible(&value->it_value)) {
    const auto deadline_ns = clock->read_time() + to_nanoseconds(value->it_value);
    // A value of 0 would disarm the timer.
    host_value.it_value =
        to_timespec(std::max<std::int64_t>(clock->get_host_timeout(deadline_ns), 1));
  }
  return find_original<::timerfd_settime>("timerfd_settime")(descriptor, flags, &host_value,
                                                             previous);
}

int clock_nanosleep(clockid_t clock_id, int flags, const timespec* time, timespec* remaining) {
  const auto original = find_original<::clock_nanosleep>("clock_nanosleep");
  const auto clock = find_clock(clock_id);
  if (!clock || !is_convertible(time)) return original(clock_id, flags, time, remaining);
  const auto deadline_ns = to_nanoseconds(*time) + (flags == 0 ? clock->read_time() : 0);
  const auto deadline = to_timespec(deadline_ns);
  const int error = wait_with_deadline(clock_id, &deadline, [&](const timespec* host_deadline) {
    const int result = original(clock_id, TIMER_ABSTIME, host_deadline, nullptr);
    return result == 0 ? ETIMEDOUT : result;
  });
  if (error == EINTR && flags == 0 && remaining != nullptr)
    *remaining = to_timespec(std::max<std::int64_t>(deadline_ns - clock->read_time(), 0));
  return error == ETIMEDOUT ? 0 : error;
}

int nanosleep(const timespec* duration, timespec* remaining) {
  return set_error_number(::clock_nanosleep(CLOCK_MONOTONIC, 0, duration, remaining));
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock_id,
                           const timespec* deadline) {
  // A second wait could miss a notification, so an early timeout becomes a spurious wake-up.
  bool has_waited = false;
  return wait_with_deadline(clock_id, deadline, [&](const timespec* host_deadline) {
    if (std::exchange(has_waited, true)) return 0;
    return find_original<::pthread_cond_clockwait>("pthread_cond_clockwait")(
        condition, mutex, clock_id, host_deadline);
  });
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const timespec* deadline) {
  // glibc stores the attribute of pthread_condattr_setclock in this bit.
  constexpr unsigned kMonotonicBit = 2;
  const bool is_monotonic = (std::atomic_ref(condition->__data.__wrefs) & kMonotonicBit) != 0;
  return ::pthread_cond_clockwait(condition, mutex, is_monotonic ? CLOCK_MONOTONIC : CLOCK_REALTIME,
                                  deadline);
}

int sem_clockwait(sem_t* semaphore, clockid_t clock_id, const timespec* deadline) {
  const auto original = find_original<::sem_clockwait>("sem_clockwait");
  return set_error_number(
      wait_with_deadline(clock_id, deadline, [&](const timespec* host_deadline) {
        return original(semaphore, clock_id, host_deadline) == 0 ? 0 : errno;
      }));
}

int sem_timedwait(sem_t* semaphore, const timespec* deadline) {
  return ::sem_clockwait(semaphore, CLOCK_REALTIME, deadline);
}

/// std::future waits with FUTEX_WAIT_BITSET, which takes a deadline.
long syscall(long number, ...) noexcept {
  std::array<long, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (auto& argument : arguments) argument = va_arg(list, long);
  va_end(list);
  const auto call_original = [&](auto fourth_argument) {
    return find_original<::syscall>("syscall")(number, arguments[0], arguments[1], arguments[2],
                                               fourth_argument, arguments[4], arguments[5]);
  };
  const auto operation = static_cast<int>(arguments[1]);
  if (number != SYS_futex || (operation & FUTEX_CMD_MASK) != FUTEX_WAIT_BITSET)
    return call_original(arguments[3]);
  const auto clock_id = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  const auto* deadline = reinterpret_cast<const timespec*>(arguments[3]);
  return set_error_number(
      wait_with_deadline(clock_id, deadline, [&](const timespec* host_deadline) {
        return call_original(host_deadline) == 0 ? 0 : errno;
      }));
}

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const auto byte_count = find_original<::recvmsg>("recvmsg")(socket, message, flags);
  if (byte_count >= 0) convert_receive_timestamp(*message);
  return byte_count;
}

int recvmmsg(int socket, mmsghdr* messages, unsigned capacity, int flags, timespec* timeout) {
  const int count =
      find_original<::recvmmsg>("recvmmsg")(socket, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) convert_receive_timestamp(messages[index].msg_hdr);
  return count;
}

/// `has_changed_since_log_write` compares file times with CLOCK_REALTIME.
int stat(const char* path, struct stat* status) noexcept {
  const int result = find_original<::stat>("stat")(path, status);
  if (const auto clock = find_clock(CLOCK_REALTIME); clock && result == 0) {
    clock->convert_timestamp(status->st_mtim);
    clock->convert_timestamp(status->st_ctim);
  }
  return result;
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
