#include "benchmark/harness/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>

#include "benchmark/interruption.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr Duration kTerminalStatusInterval = 250ms;
constexpr Duration kPipeStatusInterval = 5s;

constexpr std::string_view kEraseLine = "\r\x1b[K";
/// kEraseLine would erase only the last row of a wrapped line.
constexpr std::string_view kDisableWrapping = "\x1b[?7l";
constexpr std::string_view kEnableWrapping = "\x1b[?7h";

}  // namespace

ProgressDisplay::ProgressDisplay(std::FILE* output)
    : output_(output), terminal_(::isatty(::fileno(output)) == 1) {
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  reset_timer();
}

ProgressDisplay::~ProgressDisplay() {
  if (terminal_) static_cast<void>(std::fwrite(kEraseLine.data(), 1, kEraseLine.size(), output_));
  static_cast<void>(std::fflush(output_));
}

void ProgressDisplay::print_event(std::string_view text) {
  print_text(add_timestamp(text));
}

void ProgressDisplay::print_text(std::string_view text) {
  write_output(fmt::format("{}\n", text));
}

bool ProgressDisplay::is_status_due() const {
  return read_slewed_clock() >= next_status_at_;
}

void ProgressDisplay::print_status(std::string_view text) {
  if (terminal_) {
    write_output(fmt::format("{}{}{}", kDisableWrapping, add_timestamp(text), kEnableWrapping));
  } else {
    print_event(fmt::format("({})", text));
  }
  next_status_at_ =
      read_slewed_clock() + (terminal_ ? kTerminalStatusInterval : kPipeStatusInterval);
}

void ProgressDisplay::reset_timer() {
  started_at_ = read_slewed_clock();
  next_status_at_ = terminal_ ? started_at_ : started_at_ + kPipeStatusInterval;
}

std::string ProgressDisplay::add_timestamp(std::string_view text) const {
  const std::chrono::duration<double> elapsed_time = read_slewed_clock() - started_at_;
  return fmt::format("{:6.1f} s  {}", elapsed_time.count(), text);
}

void ProgressDisplay::write_output(std::string_view text) {
  const auto bytes = fmt::format("{}{}", terminal_ ? kEraseLine : "", text);
  if (std::fputs(bytes.c_str(), output_) < 0 || std::fflush(output_) != 0) {
    throw BenchmarkInterrupted();
  }
}

}  // namespace cuelock
