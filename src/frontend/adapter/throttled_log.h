#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace cuelock {

/// Logs warnings that outside input causes, at most 5 per second.
class ThrottledLog {
 public:
  /// `text` may quote input: bytes other than printable ASCII are replaced.
  void write_warning(std::string text);

 private:
  LocalTime interval_end_ = kDistantPast;
  int interval_line_count_ = 0;
  std::int64_t suppressed_count_ = 0;
};

}  // namespace cuelock
