#include "model/rig.h"

namespace cuelock {
Role Rig::get_role(NodeId node) const {
  if (is_sink(node)) return Role::kSink;
  return is_voter(node) ? Role::kVoter : Role::kPlayer;
}

std::vector<NodeId> Rig::list_nodes() const {
  std::vector<NodeId> nodes(get_node_count());
  std::iota(nodes.begin(), nodes.end(), NodeId());
  return nodes;
}

std::vector<NodeId> Rig::list_nodes(Role role) const {
  if (role == Role::kSink) return list_sinks();
  std::vector<NodeId> nodes(role == Role::kVoter ? voter_count : surfaces.size() * kSlotCount);
  std::iota(nodes.begin(), nodes.end(), role == Role::kVoter ? NodeId() : get_first_sink() + 1);
  return nodes;
}

std::vector<NodeId> Rig::list_voters_and_sinks() const {
  auto nodes = list_nodes(Role::kVoter);
  for (const NodeId sink : list_sinks()) nodes.push_back(sink);
  return nodes;
}

std::string Rig::get_node_name(NodeId node) const {
  if (is_sink(node)) return "sink";
  if (is_voter(node)) return fmt::format("voter-{}", node.value);
  return surfaces.at(get_surface(node).value).name + (get_slot(node) == 0 ? "-a" : "-b");
}

SurfaceSet Rig::get_all_surfaces() const {
  return SurfaceSet::make_prefix(surfaces.size());
}

Duration Rig::get_render_window() const {
  return render_window > Duration() ? render_window : frame_rate.get_period();
}

ShowFrame Rig::get_render_frame(ShowTime time) const {
  return frame_rate.get_frame_at(time - (frame_rate.get_period() - get_render_window())) + 1;
}

ShowTime Rig::get_render_start(ShowFrame frame) const {
  return frame_rate.get_frame_start(frame - 1) + (frame_rate.get_period() - get_render_window());
}

ShowTime Rig::get_cutoff(ShowFrame frame) const {
  return get_render_start(frame) - kReleaseGuard;
}

ShowFrame Rig::get_first_open_frame(ShowTime time) const {
  return get_render_frame(time + kReleaseGuard) + 1;
}

}  // namespace cuelock
