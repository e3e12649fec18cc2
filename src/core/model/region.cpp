#include "model/region.h"

#include <cmath>

namespace cuelock {

Region make_region(std::int64_t x, std::int64_t y, std::int64_t width, std::int64_t height,
                   std::int64_t canvas_width, std::int64_t canvas_height) {
  const auto scale_edge = [](std::int64_t edge, std::int64_t size) {
    return static_cast<std::int32_t>(edge * kRegionScale / size);
  };
  return {scale_edge(x, canvas_width), scale_edge(y, canvas_height),
          scale_edge(x + width, canvas_width), scale_edge(y + height, canvas_height)};
}

std::string crop_frame(std::string_view frame, const Region& region) {
  const auto side = static_cast<std::int64_t>(std::sqrt(frame.size()));
  const auto round_down = [&](std::int64_t edge) { return edge * side / kRegionScale; };
  const auto round_up = [&](std::int64_t edge) {
    return ((edge * side) + kRegionScale - 1) / kRegionScale;
  };
  const auto first_column = round_down(region.left);
  const auto column_count = round_up(region.right) - first_column;
  std::string pixels;
  for (auto row = round_down(region.top); row < round_up(region.bottom); ++row)
    pixels += frame.substr((row * side) + first_column, column_count);
  return pixels;
}

}  // namespace cuelock
