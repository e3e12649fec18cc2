#pragma once

#include "model/rig.h"

namespace cuelock {

/// Scales a `duration` that suits 48 surfaces to a larger rig, in which it takes that much longer
/// to reach every player. A repair that starts before then only adds to the load.
[[nodiscard]] inline Duration scale_to_rig(Duration duration, const Rig& rig) {
  constexpr std::int64_t kReferenceSurfaceCount = 48;
  return duration * std::max(std::ssize(rig.surfaces), kReferenceSurfaceCount) /
         kReferenceSurfaceCount;
}

}  // namespace cuelock
