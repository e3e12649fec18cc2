#include "cli/progress_bar.h"

#include <unistd.h>

#include <cmath>
#include <iostream>

#include "system/clock.h"

namespace cuelock {
namespace {

constexpr int kBarWidth = 40;
constexpr std::string_view kEraseLine = "\r\x1b[K";
constexpr Duration kRedrawInterval = 100ms;
constexpr Duration kFirstLineDelay = 1s;
constexpr Duration kLineInterval = 5s;
constexpr Duration kMinEstimateInterval = 500ms;

}  // namespace

ProgressBar::ProgressBar()
    : is_terminal_(::isatty(STDERR_FILENO) != 0),
      next_line_time_(read_monotonic_clock() + (is_terminal_ ? Duration() : kFirstLineDelay)) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_ && !step_.empty()) std::cerr << kEraseLine;
}

void ProgressBar::show_progress(std::string_view step, double fraction) {
  const LocalTime now = read_monotonic_clock();
  // The fraction falls when a host joins a push.
  if (step != step_ || fraction < start_fraction_) {
    step_ = step;
    start_time_ = now;
    start_fraction_ = fraction;
  }
  if (now < next_line_time_) return;
  next_line_time_ = now + (is_terminal_ ? kRedrawInterval : kLineInterval);
  std::string estimate;
  if (now - start_time_ >= kMinEstimateInterval && fraction > start_fraction_) {
    const std::chrono::duration<double> elapsed = now - start_time_;
    const auto seconds =
        std::llround(std::ceil(elapsed.count() * (1 - fraction) / (fraction - start_fraction_)));
    estimate = fmt::format(", {}:{:02} remaining", seconds / 60, seconds % 60);
  }
  if (is_terminal_) {
    const std::string bar(static_cast<std::size_t>(fraction * kBarWidth), '#');
    std::cerr << fmt::format("{}{:10} [{:{}}] {:3.0f}%{}", kEraseLine, step, bar, kBarWidth,
                             100 * fraction, estimate);
  } else {
    std::cerr << fmt::format("{}: {:.0f}%{}\n", step, 100 * fraction, estimate);
  }
}

}  // namespace cuelock
