#pragma once

// The spelling of an action's fields, which show files, cue sheets and the HTTP interface share.

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <string_view>

#include "model/action.h"

namespace cuelock {

/// Indexed by ActionType.
inline constexpr auto kActionNames =
    std::to_array<std::string_view>({"play", "stop", "pause", "resume", "seek", "fade", "level"});

/// The layer of a `level` that sets the master.
inline constexpr std::string_view kMasterName = "master";

/// The left, top, right and bottom edge of a Region, as fractions of the clip.
using RegionEdges = std::array<double, 4>;
inline constexpr std::string_view kRegionExpectation =
    "[left, top, right, bottom], from 0 to 1, with left < right and top < bottom";

[[nodiscard]] inline RegionEdges encode_region(const Region& region) {
  constexpr double kScale = kRegionScale;
  return {region.left / kScale, region.top / kScale, region.right / kScale, region.bottom / kScale};
}

/// Unset unless `edges` meet kRegionExpectation.
[[nodiscard]] inline std::optional<Region> decode_region(const std::vector<double>& edges) {
  if (edges.size() != RegionEdges().size() ||
      !std::ranges::all_of(edges, [](double edge) { return edge >= 0 && edge <= 1; }))
    return std::nullopt;
  const auto quantize_edge = [&](std::size_t index) {
    return static_cast<std::int32_t>(std::lround(edges[index] * kRegionScale));
  };
  const Region region{quantize_edge(0), quantize_edge(1), quantize_edge(2), quantize_edge(3)};
  return region.is_valid() ? std::optional(region) : std::nullopt;
}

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
