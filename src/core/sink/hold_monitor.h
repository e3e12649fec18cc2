#pragma once

#include "sink/player_table.h"

namespace cuelock {

/// Finds the surfaces whose players have not held an offered entry for kDarkDelay. They may still
/// be on air, but they count as dark, or they would keep every cue from being released.
class HoldMonitor {
 public:
  HoldMonitor(NodeContext& context, const PlayerTable& players)
      : context_(context), players_(players), offers_(context.rig.surfaces.size()) {}

  /// Called for each tick that the sink closes on time. `position` is what players should hold.
  void observe_tick(LogPosition position);
  void clear_offers() {
    std::ranges::fill(offers_, Offer());
    blocking_surfaces_ = {};
  }
  [[nodiscard]] const SurfaceSet& get_blocking_surfaces() const { return blocking_surfaces_; }
  /// True if `surface` lacks a position that was offered more than a tick before the last one.
  [[nodiscard]] bool is_behind(SurfaceId surface) const {
    return offers_[surface.value].tick_count > 1;
  }

 private:
  /// The oldest position that a surface is not known to hold.
  struct Offer {
    LogPosition position;
    std::int64_t tick_count = 0;
  };

  NodeContext& context_;
  const PlayerTable& players_;
  SurfaceSet surfaces_ = context_.rig.get_pair_surfaces(context_.rig.get_pair(context_.id));
  std::vector<Offer> offers_;
  SurfaceSet blocking_surfaces_;
};

}  // namespace cuelock
