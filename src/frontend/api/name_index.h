#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "model/asset_names.h"
#include "model/request.h"

namespace cuelock {

/// Maps the names in a rig, in its media versions and in the loaded show to ids.
class NameIndex {
 public:
  explicit NameIndex(const Rig& rig);

  /// Merges the `assets` of a staged version, which keep their indexes in all versions.
  void add_media_version(MediaVersion version, const std::vector<Asset>& assets);
  void set_surface_groups(const std::vector<SurfaceGroup>& groups);
  /// These two say which indexes are in use; see `check_activation`.
  void set_show_assets(AssetNameHashes hashes) { show_assets_ = std::move(hashes); }
  void set_active_version(MediaVersion version) { active_version_ = version; }
  /// While the manifest of `media` is missing, hides the names that its indexes may not have.
  void set_active_media(const MediaSwitch& media);

  /// Has the assets of all versions, each with its greatest frame_count. A request that is valid
  /// for this rig stays valid after a media switch, so its retry reaches the log.
  [[nodiscard]] const Rig& get_rig() const { return rig_; }
  [[nodiscard]] std::optional<SurfaceId> find_surface(std::string_view name) const;
  /// A surface, a surface group of the loaded show, or "all", in that order of precedence.
  [[nodiscard]] std::optional<SurfaceSet> find_surfaces(std::string_view name) const;
  /// Whether find_surfaces takes `name` from the loaded show.
  [[nodiscard]] bool is_show_group(std::string_view name) const;
  [[nodiscard]] std::optional<AssetId> find_asset(std::string_view name) const;
  [[nodiscard]] std::optional<NodeId> find_node(std::string_view name) const;
  /// The command that activates `version`, or null.
  [[nodiscard]] const MediaSwitch* find_media_switch(MediaVersion version) const;
  /// Fails if the known `version` gives another name to an index of the active version or of the
  /// loaded show. The message completes "a version that".
  [[nodiscard]] Result<> check_activation(MediaVersion version) const;
  /// The value of Request::asset_name_hashes for a `command` that was resolved with this index.
  [[nodiscard]] std::vector<std::uint32_t> hash_played_names(const Command& command) const;
  [[nodiscard]] std::size_t get_media_version_count() const { return media_switches_.size(); }

 private:
  struct NameHash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  template <typename Id>
  using IdMap = boost::unordered_flat_map<std::string, Id, NameHash, std::equal_to<>>;

  void hide_conflicting_assets();
  void restore_hidden_assets();

  Rig rig_;
  std::size_t initial_asset_count_;
  std::map<MediaVersion, MediaSwitch> media_switches_;
  /// The last activation, and the names that it gives to the indexes.
  MediaVersion logged_version_;
  AssetNameHashes logged_assets_;
  std::map<AssetId, Asset> hidden_assets_;
  AssetNameHashes show_assets_;
  MediaVersion active_version_;
  IdMap<SurfaceId> surfaces_;
  IdMap<SurfaceSet> groups_;
  IdMap<AssetId> assets_;
  IdMap<NodeId> nodes_;
};

}  // namespace cuelock
