#include "config/endpoints.h"

#include <iostream>

#include <algorithm>
#include <charconv>

#include "config/directory_listing.h"
#include "parsing/table_reader.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::string_view kFileName = "replacements.toml";
constexpr std::int64_t kFormatVersion = 2;
constexpr std::int64_t kVersionWithoutClusterId = 1;

void move_node(const ClusterConfig& config, const NodeConfig& endpoint,
               const HostAssignment& assignment, NodeConfig& node) {
  node.host = endpoint.host;
  node.second_host = endpoint.second_host;
  node.rack = endpoint.rack;
  node.cluster_port = endpoint.cluster_port;
  if (node.http_port != 0) node.http_port = endpoint.http_port;
  if (node.osc_port != 0) node.osc_port = endpoint.osc_port;
  if (!node.media_directory.empty()) node.media_directory = endpoint.media_directory;
  // Each generation starts empty. A disk and marker of an earlier one would look valid, although
  // another host has voted under this name since.
  const std::string storage_name =
      fmt::format("{}.{}", config.get_process_name(node.id), assignment.generation);
  node.data_directory = endpoint.data_directory / storage_name;
  if (!node.marker_path.empty()) node.marker_path = config.get_marker_path(storage_name);
  // A spare that has become the node's configured host keeps the data that it wrote as a spare.
  const auto spare_directory = config.directory / "data" / assignment.spare / storage_name;
  if (std::error_code ignored; endpoint.id == node.id && !assignment.spare.empty() &&
                               std::filesystem::exists(spare_directory, ignored)) {
    node.data_directory = spare_directory;
  }
}

/// A new cluster is often installed over the directories of an earlier one.
bool has_other_cluster_id(const ClusterConfig& config, const std::filesystem::path& directory) {
  const std::string identity = read_file(directory / "identity").value_or("");
  return identity.find("\ncluster_id = ") != std::string::npos &&
         identity.find(fmt::format("\ncluster_id = {}\n", config.cluster_id)) == std::string::npos;
}

/// A node starts only after its assignment has committed, so its directory NAME.N proves that one.
void add_stored_assignments(const ClusterConfig& config, const NodeConfig& endpoint,
                            HostTable& hosts) {
  for (const auto& path : list_readable_entries(endpoint.data_directory)) {
    const auto node = config.find_node(path.stem().string());
    const std::string suffix = path.extension();
    if (!node || suffix.empty() || (!is_spare(endpoint.id) && *node != endpoint.id)) continue;
    std::int64_t generation = 0;
    const char* const end = suffix.data() + suffix.size();
    if (std::from_chars(suffix.data() + 1, end, generation).ptr == end && generation >= 1 &&
        generation <= kMaxHostGeneration && !has_other_cluster_id(config, path)) {
      hosts.merge_assignment({*node, generation, is_spare(endpoint.id) ? endpoint.name : ""});
    }
  }
}

Result<HostTable> read_replacements_file(const ClusterConfig& config) {
  const auto path = config.directory / kFileName;
  HostTable hosts;
  const auto read_root = [&](const TableReader& root) {
    root.reject_unknown_keys({"version", "cluster_id", "nodes"});
    // A new cluster is often installed over the directories of an earlier one.
    if (root.get_string("cluster_id", config.cluster_id) != config.cluster_id) return;
    for (const TableReader& table : root.get_tables("nodes", config.nodes.size())) {
      table.reject_unknown_keys({"name", "generation", "spare"});
      const auto node = config.find_node(table.get_string("name"));
      if (!node) table.reject_key("name", "is not a node of this cluster");
      hosts.merge_assignment({*node, table.get_integer("generation", {1, kMaxHostGeneration}),
                              table.get_text("spare")});
    }
  };
  if (read_toml_file(path, kVersionWithoutClusterId, read_root)) return hosts;
  return read_toml_file(path, kFormatVersion, read_root).map([&] { return hosts; });
}

}  // namespace

const NodeConfig& get_endpoint(const ClusterConfig& config, NodeId endpoint) {
  const auto replaced = config.replaced_nodes.find(endpoint);
  return replaced == config.replaced_nodes.end() ? config.get_node(endpoint) : replaced->second;
}

std::vector<NodeConfig> list_endpoints(const ClusterConfig& config) {
  std::vector<NodeConfig> endpoints;
  for (const NodeConfig& node : config.nodes) endpoints.push_back(get_endpoint(config, node.id));
  std::ranges::copy(config.spares, std::back_inserter(endpoints));
  return endpoints;
}

std::vector<NodeId> list_endpoint_ids(const ClusterConfig& config) {
  auto endpoints = config.rig.list_nodes();
  for (const NodeConfig& spare : config.spares) endpoints.push_back(spare.id);
  return endpoints;
}

std::optional<NodeConfig> find_endpoint(const ClusterConfig& config, std::string_view name) {
  if (const auto node = config.find_node(name)) return get_endpoint(config, *node);
  const auto match = std::ranges::find(config.spares, name, &NodeConfig::name);
  return match == config.spares.end() ? std::nullopt : std::optional(*match);
}

NodeId get_assigned_endpoint(const ClusterConfig& config, const HostTable& hosts, NodeId node) {
  const auto spare =
      std::ranges::find(config.spares, hosts.get_assignment(node).spare, &NodeConfig::name);
  return spare == config.spares.end() ? node : spare->id;
}

std::optional<NodeId> find_assigned_node(const ClusterConfig& config, const HostTable& hosts,
                                         NodeId endpoint) {
  const auto node = is_spare(endpoint) ? hosts.find_node(config.get_node(endpoint).name) : endpoint;
  const bool runs_node = node && get_assigned_endpoint(config, hosts, *node) == endpoint &&
                         !config.rig.is_absent(*node);
  return runs_node ? node : std::nullopt;
}

std::filesystem::path get_generation_directory(const ClusterConfig& config,
                                               const NodeConfig& endpoint,
                                               const HostAssignment& assignment) {
  if (assignment.generation == 0) return endpoint.data_directory;
  NodeConfig node = config.get_node(assignment.node);
  move_node(config, endpoint, assignment, node);
  return node.data_directory;
}

std::vector<std::string> list_foreign_directories(const ClusterConfig& config,
                                                  const NodeConfig& endpoint) {
  std::vector<std::string> directories;
  for (const auto& path : list_readable_entries(endpoint.data_directory)) {
    if (has_other_cluster_id(config, path)) directories.push_back(path);
  }
  return directories;
}

void apply_host_table(ClusterConfig& config, const HostTable& hosts) {
  const auto endpoints = list_endpoints(config);
  for (const auto& [id, node] : std::exchange(config.replaced_nodes, {})) {
    config.nodes[config.get_endpoint_index(id)] = node;
  }
  config.hosts = hosts;
  for (const HostAssignment& assignment : hosts.list_assignments()) {
    const NodeId id = assignment.node;
    config.replaced_nodes[id] = endpoints.at(config.get_endpoint_index(id));
    const NodeId endpoint = get_assigned_endpoint(config, hosts, id);
    move_node(config, endpoints[config.get_endpoint_index(endpoint)], assignment,
              config.nodes.at(config.get_endpoint_index(id)));
  }
}

HostTable load_host_table(const ClusterConfig& config) {
  const auto stored = read_replacements_file(config);
  if (std::error_code ignored;
      !stored && std::filesystem::exists(config.directory / kFileName, ignored)) {
    std::cerr << fmt::format("cuelock: warning: ignoring {}\n", stored.error().message);
  }
  return stored.value_or(HostTable());
}

HostTable load_stored_host_table(const ClusterConfig& config) {
  HostTable hosts = config.hosts;
  for (const NodeConfig& endpoint : list_endpoints(config)) {
    if (endpoint.http_port != 0) add_stored_assignments(config, endpoint, hosts);
  }
  return hosts;
}

HostTable load_endpoint_host_table(const ClusterConfig& config, NodeId endpoint) {
  HostTable hosts = config.hosts;
  for (const NodeConfig& spare : config.spares) add_stored_assignments(config, spare, hosts);
  for (const NodeId node : config.rig.list_voters_and_sinks()) {
    // A node that has moved may have returned to its own host since.
    if (node == endpoint || hosts.get_assignment(node).generation > 0)
      add_stored_assignments(config, get_endpoint(config, node), hosts);
  }
  return hosts;
}

void remove_replacements_file(const ClusterConfig& config) {
  std::error_code ignored;
  std::filesystem::remove(config.directory / kFileName, ignored);
}

void update_replacements_file(const ClusterConfig& config, const HostTable& hosts) {
  HostTable stored = read_replacements_file(config).value_or(HostTable());
  const auto stored_revision = stored.get_revision();
  stored.merge_assignments(hosts.list_assignments());
  if (stored.get_revision() == stored_revision) return;
  std::string text = fmt::format(
      "# A copy of what the cue log says. Change it with `cuelock replace`.\nversion = {}\n"
      "cluster_id = {:?}\n",
      kFormatVersion, config.cluster_id);
  for (const auto& [node, generation, spare] : stored.list_assignments()) {
    text += fmt::format("\n[[nodes]]\nname = {:?}\ngeneration = {}\nspare = {:?}\n",
                        config.get_process_name(node), generation, spare);
  }
  write_file(config.directory / kFileName, text);
}

}  // namespace cuelock
