#include "model/hold_rule.h"

namespace cuelock {
namespace {

/// A report, the queue at the sink and one repair take this long on a network with a round trip of
/// 2.5 ms.
constexpr Duration kHoldMargin = 7500us;

SurfaceSet find_media_surfaces(const std::vector<Action>& actions) {
  using enum ActionType;
  SurfaceSet surfaces;
  for (const auto& action : actions) {
    // A paused layer's following frames may have left the cache.
    if (action.type == kPlay || action.type == kSeek || action.type == kResume)
      surfaces = surfaces | action.surfaces;
  }
  return surfaces;
}

}  // namespace

SurfaceSet find_hold_surfaces(const StampedRequest& stamped, const SurfaceSet& all_surfaces) {
  if (const auto* cue = stamped.get_plain_cue()) return find_media_surfaces(cue->actions);
  // A cancel, an activation or a change to a followed clip can alter what any surface shows next.
  if (!stamped.resolution) return all_surfaces;
  // Transport commands are few, and a panic must skip a failed surface rather than be unconfirmed.
  auto surfaces = stamped.resolution->surfaces;
  for (const auto& operation : stamped.resolution->operations) {
    if (!operation.anchor) continue;
    for (const auto& restored : operation.layers) surfaces = surfaces | restored.surfaces;
    for (const auto& step : operation.steps)
      surfaces = surfaces | find_media_surfaces(step.actions);
  }
  return surfaces;
}

ShowTime get_hold_deadline(const Rig& rig, ShowFrame frame) {
  return rig.get_cutoff(frame) - kHoldMargin;
}

}  // namespace cuelock
