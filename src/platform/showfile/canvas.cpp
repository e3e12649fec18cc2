#include "showfile/canvas.h"

namespace cuelock {

Canvas make_grid_canvas(const std::vector<SurfaceId>& surfaces, std::int64_t column_count) {
  const auto row_count = std::ssize(surfaces) / column_count;
  Canvas canvas;
  for (const SurfaceId surface : surfaces) {
    const auto [row, column] = std::div(std::ssize(canvas), column_count);
    canvas.push_back({surface, make_region(column, row, 1, 1, column_count, row_count)});
  }
  return canvas;
}

void append_canvas_plays(Action play, const Canvas& canvas, std::vector<Action>& actions) {
  for (const auto& [surface, region] : canvas) {
    play.surfaces = {surface};
    play.region = region;
    actions.push_back(play);
  }
}

}  // namespace cuelock
