#include "model/rig.h"

#include <stdexcept>

namespace cuelock {
namespace {

std::string format_player_name(const std::string& surface_name, std::size_t slot) {
  return surface_name + (slot == 0 ? "-a" : "-b");
}

}  // namespace

std::vector<std::string> Surface::list_names() const {
  std::vector names{name};
  std::ranges::remove_copy(former_names, std::back_inserter(names), name);
  return names;
}

Role Rig::get_role(NodeId node) const {
  if (is_sink(node)) return Role::kSink;
  return is_voter(node) ? Role::kVoter : Role::kPlayer;
}

std::vector<NodeId> Rig::list_nodes() const {
  std::vector<NodeId> nodes(get_node_count());
  const auto further_sinks = nodes.end() - static_cast<std::ptrdiff_t>(sink_count - 1);
  std::iota(nodes.begin(), further_sinks, NodeId());
  std::iota(further_sinks, nodes.end(), kSecondSinkId);
  return nodes;
}

std::vector<NodeId> Rig::list_sinks() const {
  std::vector<NodeId> sinks(sink_count);
  for (std::size_t index = 0; index < sink_count; ++index) sinks[index] = get_sink(index);
  return sinks;
}

std::vector<NodeId> Rig::list_other_sinks(NodeId node) const {
  auto sinks = list_sinks();
  std::erase(sinks, node);
  return sinks;
}

std::vector<NodeId> Rig::list_pair_sinks(std::size_t pair) const {
  if (!has_sink_pairs()) return {get_first_sink()};
  return {get_sink(2 * pair), get_sink((2 * pair) + 1)};
}

SurfaceSet Rig::get_pair_surfaces(std::size_t pair) const {
  SurfaceSet served;
  for (SurfaceId surface; surface.value < surfaces.size(); ++surface) {
    if (surfaces[surface.value].pair == pair) served.insert(surface);
  }
  return served;
}

std::size_t Rig::get_rack(NodeId node) const {
  if (racks.empty()) return 0;
  return racks.at(get_node_index(node));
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
  if (node == get_first_sink()) return "sink";
  if (is_sink(node)) return fmt::format("sink-{}", get_sink_index(node));
  if (is_voter(node)) return fmt::format("voter-{}", node.value);
  return format_player_name(surfaces.at(get_surface(node).value).name, get_slot(node));
}

std::vector<std::string> Rig::list_node_names(NodeId node) const {
  if (!is_player(node)) return {get_node_name(node)};
  auto names = surfaces[get_surface(node).value].list_names();
  for (std::string& name : names) name = format_player_name(name, get_slot(node));
  return names;
}

std::string Rig::get_original_node_name(NodeId node) const {
  if (!is_player(node)) return get_node_name(node);
  return format_player_name(surfaces[get_surface(node).value].get_original_name(), get_slot(node));
}

SurfaceSet Rig::get_surfaces(SurfaceState state) const {
  SurfaceSet matching;
  for (SurfaceId surface; surface.value < surfaces.size(); ++surface) {
    if (surfaces[surface.value].state == state) matching.insert(surface);
  }
  return matching;
}

SurfaceSet Rig::get_initial_surfaces() const {
  return SurfaceSet::make_prefix(std::ranges::count(surfaces, false, &Surface::is_added));
}

void Rig::require_surface_count(std::size_t count) const {
  if (count <= surfaces.size()) return;
  throw std::out_of_range(
      fmt::format("cluster.toml has {} surfaces, but the cluster has {}", surfaces.size(), count));
}

Rig Rig::revert_names() const {
  Rig original = *this;
  for (Surface& surface : original.surfaces) surface.name = surface.get_original_name();
  return original;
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
