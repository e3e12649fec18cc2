#include "daemon/media_name_loader.h"

#include "config/media_versions.h"

namespace cuelock {

std::vector<StagedMedia> MediaNameLoader::load_names() {
  auto staged = read_staged_media(config_, known_versions_);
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
