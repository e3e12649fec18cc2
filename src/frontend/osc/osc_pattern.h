#pragma once

#include <string_view>

namespace cuelock {

[[nodiscard]] inline bool is_osc_pattern(std::string_view segment) {
  return segment.find_first_of("?*[]{}") != std::string_view::npos;
}

/// Matches one segment of an OSC 1.0 address pattern. An unclosed bracket matches nothing, and
/// nothing matches a `name` of more than 64 bytes. The time is at most proportional to the product
/// of the lengths; liblo's matcher backtracks, and would let one packet block the control thread.
[[nodiscard]] bool match_osc_pattern(std::string_view pattern, std::string_view name);

}  // namespace cuelock
