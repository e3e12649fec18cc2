#pragma once

// Draws actions and shows.

#include "model/request.h"
#include "sim/environment/random.h"

namespace cuelock::sim {

/// The part of a timecode source that has triggers.
struct TimecodeRange {
  std::string source;
  Timecode first;
  std::int64_t frame_count = 0;

  [[nodiscard]] Timecode draw_position(Random& random) const {
    return first.add_frames(random.draw_integer(0, frame_count));
  }
};

/// Every random show has these consoles in one group.
inline constexpr std::array kGroupedConsoles{"main", "backup", "spare"};

[[nodiscard]] SurfaceSet draw_surfaces(Random& random, const Rig& rig);
/// Of any type but `level`.
[[nodiscard]] Action draw_action(Random& random, const Rig& rig, const MediaSwitch& media);
[[nodiscard]] TimecodeRange draw_timecode_range(Random& random, std::string source,
                                                Duration duration);
/// Successive shows share most list names and cue numbers. It has a list for each of `ranges`.
[[nodiscard]] Show draw_show(Random& random, const Rig& rig, const MediaSwitch& media,
                             const std::vector<TimecodeRange>& ranges);

}  // namespace cuelock::sim
