#include "model/rig.h"

namespace cuelock {
namespace {

/// Time for a release to travel from the sink to the players before they render.
constexpr Duration kReleaseGuard = 3ms;

}  // namespace

Role Rig::get_role(NodeId node) const {
  if (node == get_sink()) return Role::kSink;
  return node < get_sink() ? Role::kVoter : Role::kPlayer;
}

std::vector<NodeId> Rig::list_nodes(Role role) const {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < get_node_count(); ++node) {
    if (get_role(node) == role) nodes.push_back(node);
  }
  return nodes;
}

std::string Rig::get_node_name(NodeId node) const {
  if (node == get_sink()) return "sink";
  if (node < get_sink()) return fmt::format("voter-{}", node.value);
  return surfaces.at(get_surface(node).value).name + (get_slot(node) == 0 ? "-a" : "-b");
}

SurfaceSet Rig::get_all_surfaces() const {
  SurfaceSet result;
  for (SurfaceId surface; surface.value < surfaces.size(); ++surface) result.insert(surface);
  return result;
}

ShowTime Rig::get_render_start(ShowFrame frame) const {
  return frame_rate.get_frame_start(frame - 1);
}

ShowTime Rig::get_cutoff(ShowFrame frame) const {
  return get_render_start(frame) - kReleaseGuard;
}

ShowFrame Rig::get_first_open_frame(ShowTime time) const {
  return frame_rate.get_frame_at(time + kReleaseGuard) + 2;
}

}  // namespace cuelock
