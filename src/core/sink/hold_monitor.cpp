#include "sink/hold_monitor.h"

#include "sink/switcher.h"

namespace cuelock {

void HoldMonitor::observe_tick(LogPosition position) {
  const auto max_tick_count = context_.rig.frame_rate.count_frames(kDarkDelay);
  surfaces_.visit_members([&](SurfaceId surface) {
    auto& offer = offers_[surface.value];
    if (players_.get_held_position(surface) >= offer.position) {
      offer = {position};
      blocking_surfaces_.erase(surface);
    } else if (++offer.tick_count == max_tick_count) {
      context_.record_event("surface_holds_nothing");
      blocking_surfaces_.insert(surface);
    }
  });
}

}  // namespace cuelock
