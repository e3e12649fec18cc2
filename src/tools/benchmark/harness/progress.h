#pragma once

#include <cstdio>
#include <string>
#include <string_view>

#include "base/time.h"

namespace cuelock {

/// Prints timestamped events and a status line. On a terminal the status line is rewritten in
/// place; in a pipe or a file it is an ordinary line every few seconds.
class ProgressDisplay {
 public:
  /// Ignores SIGPIPE, so that a closed pipe throws BenchmarkInterrupted and destructors run.
  explicit ProgressDisplay(std::FILE* output);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  /// Erases the status line.
  ~ProgressDisplay();

  void print_event(std::string_view text);
  /// Prints `text` and a newline, without a timestamp.
  void print_text(std::string_view text);
  [[nodiscard]] bool is_status_due() const;
  /// No status is due before `time`.
  void postpone_status(LocalTime time) { next_status_at_ = time; }
  void print_status(std::string_view text);
  /// Makes later timestamps count from now.
  void reset_timer();

 private:
  [[nodiscard]] std::string add_timestamp(std::string_view text) const;
  void write_output(std::string_view text);

  std::FILE* output_;
  bool terminal_;
  LocalTime started_at_;
  LocalTime next_status_at_;
};

}  // namespace cuelock
