#pragma once

#include <atomic>
#include <set>

#include "api/staged_media.h"
#include "config/cluster_config.h"

namespace cuelock {

/// Reads this host's media versions for a voter's NameIndex. A version that was staged without the
/// earlier ones gives its assets other indexes, so the names of the active version take precedence.
class MediaNameLoader {
 public:
  explicit MediaNameLoader(ClusterConfig config) : config_(std::move(config)) {}

  /// For any thread. It takes effect in the next call of `load_names`.
  void set_active_version(MediaVersion version) { active_version_ = version; }
  /// The versions to add to the index, in order. Calls must not overlap.
  [[nodiscard]] std::vector<StagedMedia> load_names();

 private:
  /// A copy, because a hung call of `load_names` outlives the voter.
  ClusterConfig config_;
  std::atomic<MediaVersion> active_version_ = config_.rig.media_version;
  std::set<MediaVersion> known_versions_{config_.rig.media_version};
  /// The last active version whose manifest was readable.
  MediaVersion loaded_version_ = config_.rig.media_version;
  std::vector<Asset> loaded_assets_ = config_.rig.assets;
};

}  // namespace cuelock
