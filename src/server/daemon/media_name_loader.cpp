#include "daemon/media_name_loader.h"

#include "config/media_versions.h"

namespace cuelock {

std::vector<StagedMedia> MediaNameLoader::load_names() {
  std::vector<StagedMedia> staged;
  for (const MediaVersion version : list_media_versions(config_)) {
    if (known_versions_.contains(version)) continue;
    const auto manifest = read_version_manifest(config_, version);
    if (!manifest) continue;
    known_versions_.insert(version);
    // The clips of a version for another frame rate would run at the wrong speed.
    if (manifest->frame_rate == config_.rig.frame_rate)
      staged.push_back({version, manifest->list_assets()});
  }
  bool has_changed = !staged.empty();
  if (const MediaVersion version = active_version_; version != loaded_version_) {
    if (const auto manifest = read_version_manifest(config_, version)) {
      loaded_version_ = version;
      loaded_assets_ = manifest->list_assets();
      has_changed = true;
    }
  }
  // The version that is added last wins.
  if (has_changed) staged.push_back({loaded_version_, loaded_assets_});
  for (const auto& media : staged) known_versions_.insert(media.version);
  return staged;
}

}  // namespace cuelock
