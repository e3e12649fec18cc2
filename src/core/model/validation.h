#pragma once

// Range checks shared by requests and shows. Internal to model/.

#include "model/action.h"

namespace cuelock {

struct BoundedField {
  std::string_view name;
  std::int64_t value;
  std::int64_t maximum;
};

[[nodiscard]] inline Result<> validate_ranges(std::initializer_list<BoundedField> fields) {
  for (const auto& [name, value, maximum] : fields) {
    if (value < 0 || value > maximum) {
      return make_error("{} is {}; it must be from 0 to {}", name, value, maximum);
    }
  }
  return {};
}

struct BoundedText {
  std::string_view name;
  std::string_view value;
  std::size_t min_bytes = 0;
  std::size_t max_bytes = kMaxIdentifierBytes;
};

[[nodiscard]] inline Result<> validate_lengths(std::initializer_list<BoundedText> fields) {
  for (const auto& [name, value, min_bytes, max_bytes] : fields) {
    if (value.size() < min_bytes || value.size() > max_bytes) {
      return make_error("{} has {} bytes; it must have {} to {}", name, value.size(), min_bytes,
                        max_bytes);
    }
  }
  return {};
}

}  // namespace cuelock
