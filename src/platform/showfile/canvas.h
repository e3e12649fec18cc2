#pragma once

#include "model/action.h"

namespace cuelock {

struct CanvasPart {
  SurfaceId surface;
  Region region;
};

/// Surfaces that show one clip together.
using Canvas = std::vector<CanvasPart>;

/// Equal regions, row by row. Requires that `column_count` divides the number of `surfaces`.
[[nodiscard]] Canvas make_grid_canvas(const std::vector<SurfaceId>& surfaces,
                                      std::int64_t column_count);
/// Appends a copy of `play` for each part of `canvas`.
void append_canvas_plays(Action play, const Canvas& canvas, std::vector<Action>& actions);

}  // namespace cuelock
