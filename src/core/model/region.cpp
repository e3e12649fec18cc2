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

RegionRows locate_rows(const Region& region, std::size_t frame_bytes) {
  const auto side = static_cast<std::size_t>(std::sqrt(frame_bytes));
  const auto round_down = [&](std::size_t edge) { return edge * side / kRegionScale; };
  const auto round_up = [&](std::size_t edge) {
    return ((edge * side) + kRegionScale - 1) / kRegionScale;
  };
  return {.first_offset = (round_down(region.top) * side) + round_down(region.left),
          .stride = side,
          .size = round_up(region.right) - round_down(region.left),
          .count = round_up(region.bottom) - round_down(region.top)};
}

std::string crop_frame(std::string_view frame, const Region& region) {
  const auto rows = locate_rows(region, frame.size());
  std::string pixels;
  for (std::size_t row = 0; row < rows.count; ++row)
    pixels += frame.substr(rows.get_offset(row), rows.size);
  return pixels;
}

}  // namespace cuelock
