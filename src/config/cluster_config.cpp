#include "config/cluster_config.h"

#include <algorithm>

namespace cuelock {
namespace {

template <typename Id, typename Item>
std::optional<Id> find_by_name(const std::vector<Item>& items, std::string_view name) {
  const auto match = std::ranges::find(items, name, &Item::name);
  if (match == items.end()) return std::nullopt;
  return Id(match - items.begin());
}

}  // namespace

std::string NodeConfig::get_http_url() const {
  return fmt::format("http://{}:{}", host, http_port);
}

std::optional<NodeId> ClusterConfig::find_node(std::string_view name) const {
  return find_by_name<NodeId>(nodes, name);
}

std::optional<SurfaceId> ClusterConfig::find_surface(std::string_view name) const {
  return find_by_name<SurfaceId>(rig.surfaces, name);
}

std::optional<AssetId> ClusterConfig::find_asset(std::string_view name) const {
  return find_by_name<AssetId>(rig.assets, name);
}

std::string_view get_role_name(Role role) {
  if (role == Role::kSink) return "sink";
  return role == Role::kVoter ? "voter" : "player";
}

}  // namespace cuelock
