#pragma once

#include <set>

#include "api/name_index.h"
#include "config/cluster_config.h"

namespace cuelock {

struct StagedMedia {
  MediaVersion version;
  std::vector<Asset> assets;
};

/// The readable media versions of this host, other than `known_versions`.
[[nodiscard]] std::vector<StagedMedia> read_staged_media(
    const ClusterConfig& config, const std::set<MediaVersion>& known_versions);

/// The names in the rig and in every version staged on this host.
[[nodiscard]] NameIndex load_name_index(const ClusterConfig& config);

}  // namespace cuelock
