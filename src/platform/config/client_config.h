#pragma once

#include "config/cluster_config.h"

namespace cuelock {

/// `load_cluster_config` for a command that needs no node's data. It reads no data directory, whose
/// disk may hang, so `hosts` has only the assignments of replacements.toml.
[[nodiscard]] Result<ClusterConfig> load_client_config(const std::filesystem::path& directory);

}  // namespace cuelock
