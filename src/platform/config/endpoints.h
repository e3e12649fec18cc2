#pragma once

// An endpoint is a node or a spare as cluster.toml describes it: a host, ports and directories. It
// has one process, which runs the node that the HostTable assigns to it, or else is idle.

#include "config/cluster_config.h"
#include "system/address.h"

namespace cuelock {

[[nodiscard]] const NodeConfig& get_endpoint(const ClusterConfig& config, NodeId endpoint);
/// The nodes and then the spares, indexed by `get_endpoint_index`.
[[nodiscard]] std::vector<NodeConfig> list_endpoints(const ClusterConfig& config);
[[nodiscard]] std::vector<NodeId> list_endpoint_ids(const ClusterConfig& config);
[[nodiscard]] std::optional<NodeConfig> find_endpoint(const ClusterConfig& config,
                                                      std::string_view name);

/// The id of the endpoint that runs `node`; its own if `config` lacks the assigned spare.
[[nodiscard]] NodeId get_assigned_endpoint(const ClusterConfig& config, const HostTable& hosts,
                                           NodeId node);
/// Unset if `endpoint` is idle.
[[nodiscard]] std::optional<NodeId> find_assigned_node(const ClusterConfig& config,
                                                       const HostTable& hosts, NodeId endpoint);

/// The data directory that `endpoint` has, or had, for the node and generation of `assignment`.
[[nodiscard]] std::filesystem::path get_generation_directory(const ClusterConfig& config,
                                                             const NodeConfig& endpoint,
                                                             const HostAssignment& assignment);

/// The directories NAME.N of `endpoint` that another cluster wrote. No node starts in them.
[[nodiscard]] std::vector<std::string> list_foreign_directories(const ClusterConfig& config,
                                                                const NodeConfig& endpoint);

/// Sets `config.hosts`, and gives each node the address and the directories of its endpoint.
void apply_host_table(ClusterConfig& config, const HostTable& hosts);

/// The assignments in replacements.toml. The file is a cache: a missing, old or damaged one only
/// delays a node.
[[nodiscard]] HostTable load_host_table(const ClusterConfig& config);
/// Merges `hosts` into that file. Throws std::system_error.
void update_replacements_file(const ClusterConfig& config, const HostTable& hosts);
void remove_replacements_file(const ClusterConfig& config);

/// `config.hosts`, and the assignments that this host's data directories prove.
[[nodiscard]] HostTable load_stored_host_table(const ClusterConfig& config);
/// The same for the process of `endpoint`. It does not read the directories of other nodes that
/// have never moved, because their disks may hang.
[[nodiscard]] HostTable load_endpoint_host_table(const ClusterConfig& config, NodeId endpoint);

}  // namespace cuelock
