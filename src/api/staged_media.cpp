#include "api/staged_media.h"

#include "config/media_versions.h"

namespace cuelock {

void add_staged_media(const ClusterConfig& config, NameIndex& names) {
  for (const MediaVersion version : list_media_versions(config)) {
    if (names.find_media_switch(version) != nullptr) continue;
    if (const auto manifest = read_version_manifest(config, version)) {
      names.add_media_version(version, manifest->list_assets());
    }
  }
}

NameIndex load_name_index(const ClusterConfig& config) {
  NameIndex names(config.rig);
  add_staged_media(config, names);
  return names;
}

}  // namespace cuelock
