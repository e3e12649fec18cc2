#pragma once

// The layout is the part of cluster.toml that `rig apply` changes on every host: the revision, the
// surfaces, and the addresses of the nodes and spares. It is TOML with the keys of that file.

#include "config/cluster_config.h"

namespace cuelock {

/// Equal for equal layouts.
[[nodiscard]] std::string format_layout(const ClusterConfig& config);

/// The text of a cluster.toml with `layout` in place of its own. Directories and settings remain.
[[nodiscard]] Result<std::string> merge_layout(std::string_view cluster_text,
                                               std::string_view layout);
/// `config` with `layout` in place of that of its cluster.toml. It writes nothing.
[[nodiscard]] Result<ClusterConfig> preview_layout(const ClusterConfig& config,
                                                   std::string_view layout);

/// Rewrites the cluster.toml in `directory`. Refuses the layout of another cluster, an earlier
/// revision, and another layout with the installed revision.
[[nodiscard]] Result<> install_layout(const std::filesystem::path& directory,
                                      std::string_view layout);

/// What sizes and addresses the tables of every process.
[[nodiscard]] std::uint64_t hash_node_table(const ClusterConfig& config);
/// The names and states of surfaces on which the process of `endpoint` depends.
[[nodiscard]] std::uint64_t hash_surface_view(const ClusterConfig& config, NodeId endpoint);

}  // namespace cuelock
