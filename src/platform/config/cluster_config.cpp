#include "config/cluster_config.h"

#include <algorithm>

#include "config/client_config.h"
#include "config/cluster_file.h"
#include "config/endpoint_resolver.h"
#include "config/endpoints.h"
#include "config/manifest_file.h"
#include "config/secrets.h"
#include "system/volatile_directory.h"

namespace cuelock {

std::string NodeConfig::get_http_url(std::size_t network) const {
  return fmt::format("{}://{}:{}", uses_tls ? "https" : "http", list_hosts().at(network),
                     http_port);
}

std::vector<std::string> NodeConfig::list_hosts() const {
  return second_host.empty() ? std::vector{host} : std::vector{host, second_host};
}

std::vector<std::string> NodeConfig::list_http_urls() const {
  std::vector<std::string> urls;
  while (urls.size() < list_hosts().size()) urls.push_back(get_http_url(urls.size()));
  return urls;
}

std::filesystem::path ClusterConfig::get_marker_path(std::string_view name) const {
  return get_volatile_directory() /
         fmt::format("cuelock-{}-{}-{}.marker", ::geteuid(), cluster_id, name);
}

std::filesystem::path ClusterConfig::get_budget_path() const {
  return get_volatile_directory() / fmt::format("cuelock-{}-{}.budget-1", ::geteuid(), cluster_id);
}

Result<std::vector<NodeId>> ClusterConfig::list_local_nodes() const {
  const EndpointResolver resolver(*this);
  std::vector<NodeId> local_nodes;
  std::string lookup_error;
  for (const NodeConfig& endpoint : list_endpoints(*this)) {
    const auto is_local = resolver.is_local_endpoint(endpoint);
    if (!is_local) lookup_error = "; " + is_local.error().message;
    if (is_local.value_or(false)) local_nodes.push_back(endpoint.id);
  }
  if (local_nodes.empty()) {
    return make_error("no node in {} has a host that is an address of this machine{}",
                      directory.string(), lookup_error);
  }
  return local_nodes;
}

std::optional<NodeId> ClusterConfig::find_node(std::string_view name) const {
  const auto match = std::ranges::find(nodes, name, &NodeConfig::name);
  if (match != nodes.end()) return match->id;
  for (const NodeConfig& node : nodes) {
    if (std::ranges::count(rig.list_node_names(node.id), name) > 0) return node.id;
  }
  return std::nullopt;
}

std::string ClusterConfig::get_process_name(NodeId endpoint) const {
  return rig.is_player(endpoint) ? rig.get_original_node_name(endpoint) : get_node(endpoint).name;
}

std::string_view get_role_name(Role role) {
  if (role == Role::kSink) return "sink";
  return role == Role::kVoter ? "voter" : "player";
}

Result<ClusterConfig> load_client_config(const std::filesystem::path& directory) {
  if (directory.empty()) return make_error("the path of the cluster directory is empty");
  auto config = read_cluster_file(std::filesystem::absolute(directory));
  if (!config) return config;
  auto manifest = read_manifest_file(config->directory);
  if (!manifest) return tl::unexpected(manifest.error());
  config->rig.assets = manifest->list_assets();
  config->rig.media_version = manifest->compute_version();
  config->manifest = std::move(*manifest);
  apply_host_table(*config, load_host_table(*config));
  if (const auto result = read_secrets(*config); !result) return tl::unexpected(result.error());
  return config;
}

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& directory) {
  auto config = load_client_config(directory);
  if (config) apply_host_table(*config, load_stored_host_table(*config));
  return config;
}

}  // namespace cuelock
