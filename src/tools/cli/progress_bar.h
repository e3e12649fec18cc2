#pragma once

#include "staging/stage_media.h"

namespace cuelock {

/// Shows the progress of a step and its estimated remaining time on standard error. On a terminal
/// it redraws one line and erases it at the end. Otherwise it prints a line every few seconds.
class ProgressBar {
 public:
  ProgressBar();
  ~ProgressBar();

  [[nodiscard]] MediaProgressHandler make_handler() {
    return std::bind_front(&ProgressBar::show_progress, this);
  }

 private:
  void show_progress(std::string_view step, double fraction);

  const bool is_terminal_;
  std::string step_;
  /// The point from which the rate is measured.
  LocalTime start_time_;
  double start_fraction_ = 0;
  LocalTime next_line_time_;
};

}  // namespace cuelock
