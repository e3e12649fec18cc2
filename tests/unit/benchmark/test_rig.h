#pragma once

#include "model/rig.h"

namespace cuelock {

/// 50 fps, so that a frame lasts exactly 20 ms and the lead 60 ms.
inline Rig make_test_rig(std::size_t surface_count) {
  Rig rig{.frame_rate = {.numerator = 50}};
  for (std::size_t index = 0; index < surface_count; ++index) {
    rig.surfaces.push_back({.name = fmt::format("surface-{}", index)});
  }
  for (std::int64_t index = 0; index < 16; ++index) {
    rig.assets.push_back(
        {.name = fmt::format("asset-{}", index), .frame_count = 1 + (index * 100)});
  }
  return rig;
}

}  // namespace cuelock
