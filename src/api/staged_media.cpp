#include "api/staged_media.h"

#include "config/media_versions.h"

namespace cuelock {

std::vector<StagedMedia> read_staged_media(const ClusterConfig& config,
                                           const std::set<MediaVersion>& known_versions) {
  std::vector<StagedMedia> staged;
  for (const MediaVersion version : list_media_versions(config)) {
    if (known_versions.contains(version)) continue;
    // The clips of a version for another frame rate would run at the wrong speed.
    if (const auto manifest = read_version_manifest(config, version);
        manifest && manifest->frame_rate == config.rig.frame_rate)
      staged.push_back({version, manifest->list_assets()});
  }
  return staged;
}

NameIndex load_name_index(const ClusterConfig& config) {
  NameIndex names(config.rig);
  // An old log may have activated a version for another frame rate, so this includes all.
  for (const MediaVersion version : list_media_versions(config)) {
    if (const auto manifest = read_version_manifest(config, version))
      names.add_media_version(version, manifest->list_assets());
  }
  return names;
}

}  // namespace cuelock
