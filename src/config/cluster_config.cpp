#include "config/cluster_config.h"

#include <algorithm>

#include "config/cluster_file.h"
#include "config/endpoints.h"
#include "config/manifest_file.h"
#include "config/secrets.h"
#include "system/address.h"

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
  return fmt::format("{}://{}:{}", uses_tls ? "https" : "http", host, http_port);
}

std::filesystem::path ClusterConfig::get_marker_path(std::string_view name) const {
  return fmt::format("/dev/shm/cuelock-{}-{}-{}.marker", ::geteuid(), cluster_id, name);
}

std::filesystem::path ClusterConfig::get_budget_path() const {
  return fmt::format("/dev/shm/cuelock-{}-{}.budget-1", ::geteuid(), cluster_id);
}

Result<std::vector<NodeId>> ClusterConfig::list_local_nodes() const {
  std::vector<NodeId> local_nodes;
  for (const NodeConfig& node : list_endpoints(*this)) {
    const auto address = resolve_address(node.host, node.cluster_port);
    if (!address) return make_error("{}: {}", node.name, address.error().message);
    if (is_local_address(address->sin_addr)) local_nodes.push_back(node.id);
  }
  if (local_nodes.empty()) {
    return make_error("no node in {} has a host that is an address of this machine",
                      directory.string());
  }
  return local_nodes;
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

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& directory) {
  if (directory.empty()) return make_error("the path of the cluster directory is empty");
  auto config = read_cluster_file(std::filesystem::absolute(directory));
  if (!config) return config;
  auto manifest = read_manifest_file(config->directory);
  if (!manifest) return tl::unexpected(manifest.error());
  config->rig.assets = manifest->list_assets();
  config->rig.media_version = manifest->compute_version();
  config->manifest = std::move(*manifest);
  const auto hosts = read_replacements_file(*config);
  if (!hosts) return tl::unexpected(hosts.error());
  apply_host_table(*config, *hosts);
  if (const auto result = read_secrets(*config); !result) return tl::unexpected(result.error());
  return config;
}

}  // namespace cuelock
