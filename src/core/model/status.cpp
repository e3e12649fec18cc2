#include "model/status.h"

#include <algorithm>

namespace cuelock {

bool ClusterStatus::is_presenting(NodeId sink, const SurfaceSet& required) const {
  const auto health = std::ranges::find(sinks, sink, &SinkHealth::sink);
  return health != sinks.end() && health->is_working() &&
         (required - health->presented_surfaces).empty();
}

bool ClusterStatus::has_redundant_sinks(const Rig& rig) const {
  return !rig.has_sink_pairs() || std::ranges::all_of(rig.list_sinks(), [&](NodeId sink) {
    const SurfaceSet served = rig.get_pair_surfaces(rig.get_pair(sink)) - out_of_service;
    return served.empty() || is_presenting(sink, served);
  });
}

bool ClusterStatus::is_removed(SurfaceId surface, const Rig& rig) const {
  return rig.surfaces.at(surface.value).state == SurfaceState::kRemoved &&
         out_of_service.contains(surface);
}

void ClusterStatus::derive_readiness(const Rig& rig, bool accepting) {
  ready = accepting && presenting && leader.has_value();
  redundant = healthy_voters.count() > (rig.voter_count / 2) + 1;
  for (SurfaceId id; id.value < surfaces.size(); ++id) {
    if (out_of_service.contains(id)) continue;
    const auto& surface = surfaces[id.value];
    // After a start of the sink, a surface without a player is not yet dark.
    const bool was_presented = surface.takeover_frame > ShowFrame();
    ready = ready && was_presented && !surface.dark && !surface.blocks_cues;
    redundant = redundant && surface.on_air && surface.standby;
  }
  redundant = redundant && ready && has_redundant_sinks(rig);
}

}  // namespace cuelock
