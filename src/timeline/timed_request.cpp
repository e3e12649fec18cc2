#include "timeline/timed_request.h"

namespace cuelock {

TimedRequest::TimedRequest(LogPosition position, const StampedRequest& stamped,
                           std::optional<SurfaceId> surface)
    : TimedRequest(position, stamped.assigned_frame) {
  required_surfaces = stamped.get_required_surfaces();
  const auto* cue = std::get_if<Cue>(&stamped.request.command);
  if (cue == nullptr) {
    cancel_target = {stamped.target_frame, stamped.target_index};
    return;
  }
  for (const auto& action : cue->actions) {
    if (!surface || !action.surfaces.contains(*surface)) continue;
    actions.push_back({action.type, static_cast<std::uint8_t>(action.layer), action.loop,
                       static_cast<std::uint32_t>(action.asset.value),
                       static_cast<std::int32_t>(action.position_frames),
                       static_cast<std::int32_t>(action.opacity),
                       static_cast<std::int32_t>(action.duration_frames)});
  }
}

}  // namespace cuelock
