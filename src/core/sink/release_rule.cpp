#include "sink/release_rule.h"

#include <algorithm>

namespace cuelock {

std::optional<LogPosition> find_releasable_position(const ReleaseInputs& inputs) {
  const auto& request = inputs.request;
  const auto minimum = std::max(inputs.release_index + 1, request.reschedule_index);
  if (request.sink_incarnation != inputs.sink_incarnation || request.limit.index < minimum ||
      !inputs.log.contains(request.limit)) {
    return std::nullopt;
  }

  // Every cue changes `cue_sequence` on every surface, so each one that is on air must hold it.
  const auto exempt_surfaces = inputs.dark_surfaces | request.out_of_service;
  auto index = request.limit.index;
  for (SurfaceId surface; surface.value < inputs.rig.surfaces.size(); ++surface) {
    if (exempt_surfaces.contains(surface)) continue;
    index = std::min(index, inputs.players.get_held_index(surface, request.limit));
    if (index < minimum) return std::nullopt;
  }

  const auto first_open_frame = inputs.rig.get_first_open_frame(inputs.now);
  for (const auto& pending : inputs.unreleased) {
    if (pending.key.index > index) break;
    const auto is_held = [&](SurfaceId surface) {
      return inputs.players.get_held_index(surface, request.limit) >= pending.key.index;
    };
    const auto required =
        exempt_surfaces.empty() ? SurfaceSet() : pending.get_required_surfaces() & exempt_surfaces;
    if (pending.key.frame < first_open_frame ||
        !std::ranges::all_of(required.to_vector(), is_held)) {
      index = pending.key.index - 1;
    }
  }
  return inputs.log.find_last_timed(minimum - 1, index);
}

}  // namespace cuelock
