// Delays the thread that receives a signal by 40 ms: SIGUSR1 with a sleep, SIGUSR2 with a spin.

#include <chrono>
#include <csignal>
#include <ctime>
#include <thread>

namespace {

constexpr std::chrono::milliseconds kDelay(40);

std::chrono::nanoseconds read_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void delay_thread(int signal_number) {
  if (signal_number == SIGUSR1) return std::this_thread::sleep_for(kDelay);
  for (const auto end = read_cpu_time() + kDelay; read_cpu_time() < end;) {
  }
}

[[gnu::constructor]] void install_handlers() {
  for (const int signal_number : {SIGUSR1, SIGUSR2})
    std::ignore = std::signal(signal_number, delay_thread);
}

}  // namespace
