#include "api/staged_media.h"

#include "config/media_versions.h"

namespace cuelock {

std::vector<StagedMedia> read_staged_media(const ClusterConfig& config,
                                           const std::set<MediaVersion>& known_versions) {
  std::vector<StagedMedia> staged;
  for (const MediaVersion version : list_media_versions(config)) {
    if (known_versions.contains(version)) continue;
    if (const auto manifest = read_version_manifest(config, version))
      staged.push_back({version, manifest->list_assets()});
  }
  return staged;
}

NameIndex load_name_index(const ClusterConfig& config) {
  NameIndex names(config.rig);
  for (const auto& [version, assets] : read_staged_media(config, {config.rig.media_version}))
    names.add_media_version(version, assets);
  return names;
}

}  // namespace cuelock
