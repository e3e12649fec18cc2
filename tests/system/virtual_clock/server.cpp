// Advances a SharedClock with one heartbeat thread per allowed core, until standard input closes.
//
// The argument is the path of the clock's file, which it replaces. It prints a line when the clock
// runs, and at the end the elapsed host time and virtual time in nanoseconds. It exits with
// kNotPermittedStatus if SCHED_FIFO is not permitted.

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <iostream>
#include <limits>
#include <span>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "shared_clock.h"

namespace virtual_clock {
namespace {

/// Above every node thread, so that the nodes' own CPU use does not pause the clock.
constexpr int kHeartbeatPriority = 90;
constexpr int kNotPermittedStatus = 77;
constexpr std::int64_t kHeartbeatIntervalNs = 1'000'000;
/// The most that one heartbeat adds to the time of its core. The clock therefore pauses for the
/// lateness of every heartbeat, and short stalls cannot accumulate.
constexpr std::int64_t kMaxCreditNs = 1'150'000;
/// The most that virtual time exceeds the time of any core.
constexpr std::int64_t kMaxLeadNs = 2'000'000;

void check_success(bool is_successful, const char* function_name) {
  if (!is_successful) throw std::system_error(errno, std::generic_category(), function_name);
}

std::int64_t read_host_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return to_nanoseconds(time);
}

Origins read_origins() {
  constexpr std::int64_t kMaxSkewNs = 5'000;
  const auto offset_ns = read_namespace_offset();
  for (;;) {
    const Origins origins{read_host_clock(kHostClock), read_host_clock(CLOCK_MONOTONIC) - offset_ns,
                          read_host_clock(CLOCK_MONOTONIC_RAW) - offset_ns,
                          read_host_clock(CLOCK_REALTIME)};
    if (read_host_clock(kHostClock) - origins.host_ns <= kMaxSkewNs) return origins;
  }
}

std::vector<std::size_t> list_allowed_cores() {
  cpu_set_t mask{};
  check_success(::sched_getaffinity(0, sizeof mask, &mask) == 0, "sched_getaffinity");
  std::vector<std::size_t> cores;
  for (std::size_t core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

/// `heartbeats` holds the virtual time up to which each core has run; this thread writes `index`.
void send_heartbeats(const std::stop_token& stop, SharedClock& clock, std::size_t core,
                     std::span<std::atomic<std::int64_t>> heartbeats, std::size_t index) {
  cpu_set_t mask{};
  CPU_SET(core, &mask);
  check_success(::sched_setaffinity(0, sizeof mask, &mask) == 0, "sched_setaffinity");
  for (auto cpu_time_ns = read_host_clock(CLOCK_THREAD_CPUTIME_ID); !stop.stop_requested();) {
    // On an overloaded host, this thread's wake-up alone can occupy the core for a whole interval.
    const auto previous_ns = std::exchange(cpu_time_ns, read_host_clock(CLOCK_THREAD_CPUTIME_ID));
    const auto credit_ns = std::max(kMaxCreditNs - (cpu_time_ns - previous_ns), std::int64_t{0});
    const auto reading = clock.read_time(read_host_clock);
    heartbeats[index] = std::min(reading.virtual_ns, heartbeats[index] + credit_ns);
    auto oldest_ns = reading.virtual_ns;
    for (const auto& heartbeat : heartbeats) oldest_ns = std::min(oldest_ns, heartbeat.load());
    clock.raise_limit(reading, oldest_ns + kMaxLeadNs);
    std::this_thread::sleep_for(std::chrono::nanoseconds(kHeartbeatIntervalNs));
  }
}

int run_server(const char* path) {
  const sched_param priority{kHeartbeatPriority};
  if (::sched_setscheduler(0, SCHED_FIFO, &priority) != 0) return kNotPermittedStatus;
  ::unlink(path);
  ::umask(0);
  const int file = ::open(path, O_RDWR | O_CREAT | O_EXCL, 0644);
  check_success(file >= 0 && ::ftruncate(file, sizeof(SharedClock)) == 0, path);
  void* memory = ::mmap(nullptr, sizeof(SharedClock), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  check_success(memory != MAP_FAILED, "mmap");
  // The file stays sparse, because the test process never unmaps the clock of an earlier test.
  auto& clock = *static_cast<SharedClock*>(memory);
  clock.origins = read_origins();
  {
    const auto cores = list_allowed_cores();
    std::vector<std::atomic<std::int64_t>> heartbeats(cores.size());
    std::vector<std::jthread> threads;
    threads.reserve(cores.size());
    for (std::size_t index = 0; index < cores.size(); ++index)
      threads.emplace_back(send_heartbeats, std::ref(clock), cores[index], std::span(heartbeats),
                           index);
    std::cout << "running\n" << std::flush;
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  }
  // Processes that outlive the server continue at the host's rate.
  const auto reading = clock.read_time(read_host_clock);
  clock.raise_limit(reading, SharedClock::kMaxLimitNs);
  std::cout << reading.host_ns << ' ' << reading.virtual_ns << '\n';
  return 0;
}

}  // namespace
}  // namespace virtual_clock

int main(int argument_count, char** arguments) {
  return argument_count == 2 ? virtual_clock::run_server(arguments[1]) : 2;
}
