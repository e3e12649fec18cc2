#pragma once

// The spelling of an action's fields, which show files, cue sheets and the HTTP interface share.

#include <array>
#include <cmath>
#include <string_view>

#include "model/action.h"

namespace cuelock {

/// Indexed by ActionType.
inline constexpr auto kActionNames =
    std::to_array<std::string_view>({"play", "stop", "pause", "resume", "seek", "fade", "level"});

/// `opacity` is from 0 to 1.
[[nodiscard]] inline std::int64_t quantize_opacity(double opacity) {
  return std::llround(opacity * kFullOpacity);
}

/// The shortest decimal fraction that quantizes to `opacity`, so that 0.5 is exported as 0.5.
/// Five digits always suffice.
[[nodiscard]] inline double encode_opacity(std::int64_t opacity) {
  for (int scale = 1;; scale *= 10) {
    const auto fraction = std::round(static_cast<double>(opacity * scale) / kFullOpacity) / scale;
    if (quantize_opacity(fraction) == opacity) return fraction;
  }
}

}  // namespace cuelock
