#pragma once

#include "api/name_index.h"
#include "config/cluster_config.h"

namespace cuelock {

/// Adds the versions staged on this host that `names` lacks. It skips an unreadable manifest.
void add_staged_media(const ClusterConfig& config, NameIndex& names);

/// The names in the rig and in every version staged on this host.
[[nodiscard]] NameIndex load_name_index(const ClusterConfig& config);

}  // namespace cuelock
