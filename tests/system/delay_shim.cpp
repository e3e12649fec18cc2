// Delays the thread that receives a signal by 40 ms: SIGUSR1 with a sleep, SIGUSR2 with a spin.

#include <algorithm>
#include <chrono>
#include <csignal>
#include <ctime>
#include <thread>
#include <utility>

namespace {

constexpr std::chrono::milliseconds kDelay(40);

std::chrono::nanoseconds read_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void delay_thread(int signal_number) {
  if (signal_number == SIGUSR1) return std::this_thread::sleep_for(kDelay);
  // A longer iteration contains a stall of the host, which is not computation.
  constexpr std::chrono::nanoseconds kMaxIterationTime = std::chrono::microseconds(100);
  auto time = read_cpu_time();
  for (std::chrono::nanoseconds total{}; total < kDelay;) {
    const auto start = std::exchange(time, read_cpu_time());
    total += std::min(time - start, kMaxIterationTime);
  }
}

[[gnu::constructor]] void install_handlers() {
  for (const int signal_number : {SIGUSR1, SIGUSR2})
    std::ignore = std::signal(signal_number, delay_thread);
}

}  // namespace
