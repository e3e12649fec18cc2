#include "adapter/throttled_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "system/clock.h"

namespace cuelock {

void ThrottledLog::write_warning(std::string text) {
  constexpr int kMaxLinesPerSecond = 5;
  constexpr std::size_t kMaxLineBytes = 600;
  if (const auto now = read_monotonic_clock(); now >= interval_end_) {
    interval_end_ = now + 1s;
    interval_line_count_ = 0;
  }
  if (interval_line_count_ == kMaxLinesPerSecond) {
    ++suppressed_count_;
    return;
  }
  ++interval_line_count_;
  text.resize(std::min(text.size(), kMaxLineBytes));
  std::ranges::replace_if(
      text, [](char character) { return character < ' ' || character > '~'; }, '?');
  if (suppressed_count_ > 0)
    text += fmt::format(" ({} similar lines were suppressed)", std::exchange(suppressed_count_, 0));
  spdlog::warn("{}", text);
}

}  // namespace cuelock
