#include "api/name_index.h"

#include "model/media.h"

namespace cuelock {
namespace {

template <typename Map>
std::optional<typename Map::mapped_type> find_id(const Map& ids, std::string_view name) {
  const auto iterator = ids.find(name);
  if (iterator == ids.end()) return std::nullopt;
  return iterator->second;
}

}  // namespace

NameIndex::NameIndex(const Rig& rig) : rig_(rig), initial_asset_count_(rig.assets.size()) {
  for (SurfaceId id; id.value < rig.surfaces.size(); ++id) {
    for (const std::string& name : rig.surfaces[id.value].list_names()) surfaces_.emplace(name, id);
  }
  add_media_version(rig.media_version, rig.assets);
  for (const NodeId id : rig.list_nodes()) {
    for (const std::string& name : rig.list_node_names(id)) nodes_.emplace(name, id);
  }
}

void NameIndex::add_media_version(MediaVersion version, const std::vector<Asset>& assets) {
  restore_hidden_assets();
  media_switches_[version] = make_media_switch(rig_, version, assets);
  media_switches_[version].asset_name_hashes = hash_asset_names(assets);
  rig_.assets.resize(std::max(rig_.assets.size(), assets.size()));
  for (AssetId id; id.value < assets.size(); ++id) {
    const Asset& asset = assets[id.value];
    Asset& merged = rig_.assets[id.value];
    // Staging reuses an index after every version that had it was deleted.
    if (merged.name != asset.name) {
      if (find_id(assets_, merged.name) == id) assets_.erase(merged.name);
      merged = asset;
    }
    merged.frame_count = std::max(merged.frame_count, asset.frame_count);
    // A show file is resolved against the rig, so a name must have only its newest index there.
    if (const auto stale = find_id(assets_, asset.name); stale && stale != id)
      rig_.assets[stale->value].name.clear();
    assets_[asset.name] = id;
  }
  hide_conflicting_assets();
}

void NameIndex::set_active_media(const MediaSwitch& media) {
  restore_hidden_assets();
  active_version_ = logged_version_ = media.version;
  logged_assets_ = media.asset_name_hashes;
  // Cue log 3 has no names, so any staged one may be wrong.
  for (AssetId id(logged_assets_.size()); id.value < media.frame_counts.size(); ++id) {
    const bool is_staged = id.value >= initial_asset_count_ && media.get_frame_count(id) > 0;
    logged_assets_.push_back(is_staged ? kUnknownNameHash : 0);
  }
  hide_conflicting_assets();
}

void NameIndex::hide_conflicting_assets() {
  if (logged_assets_.empty() || media_switches_.contains(logged_version_)) return;
  const auto hashes = hash_asset_names(rig_.assets);
  for (AssetId id; id.value < std::min(hashes.size(), logged_assets_.size()); ++id) {
    if (!are_different_names(hashes[id.value], logged_assets_[id.value])) continue;
    hidden_assets_[id] = std::exchange(rig_.assets[id.value], {});
    assets_.erase(hidden_assets_[id].name);
  }
}

void NameIndex::restore_hidden_assets() {
  for (const auto& [id, asset] : std::exchange(hidden_assets_, {})) {
    rig_.assets[id.value] = asset;
    if (!asset.name.empty()) assets_[asset.name] = id;
  }
}

std::vector<std::uint32_t> NameIndex::hash_played_names(const Command& command) const {
  return cuelock::hash_played_names(command, rig_.assets, initial_asset_count_);
}

void NameIndex::set_surface_groups(const std::vector<SurfaceGroup>& groups) {
  groups_.clear();
  for (const auto& group : groups) groups_[group.name] = group.surfaces;
}

std::optional<SurfaceId> NameIndex::find_surface(std::string_view name) const {
  return find_id(surfaces_, name);
}

std::optional<SurfaceSet> NameIndex::find_surfaces(std::string_view name) const {
  if (const auto surface = find_surface(name)) return SurfaceSet{*surface};
  if (const auto group = find_id(groups_, name)) return group;
  return name == "all" ? std::optional(rig_.get_addressable_surfaces()) : std::nullopt;
}

bool NameIndex::is_show_group(std::string_view name) const {
  return groups_.contains(name) && !surfaces_.contains(name);
}

std::optional<AssetId> NameIndex::find_asset(std::string_view name) const {
  const auto asset = find_id(assets_, name);
  return asset ? asset : find_id(assets_, remove_revision_suffix(name));
}

std::optional<NodeId> NameIndex::find_node(std::string_view name) const {
  return find_id(nodes_, name);
}

Result<> NameIndex::check_activation(MediaVersion version) const {
  const AssetNameHashes& assets = media_switches_.at(version).asset_name_hashes;
  const auto* active = find_media_switch(active_version_);
  if (const auto asset = find_name_conflict(
          active != nullptr ? active->asset_name_hashes : logged_assets_, assets)) {
    return make_error(
        "keeps the asset indexes of the active version, but index {} has another name. Stage it "
        "again on machines that have the active version's manifest, or first activate the "
        "initial "
        "version, {}",
        asset->value, format_media_version(rig_.media_version));
  }
  if (const auto asset = find_name_conflict(show_assets_, assets)) {
    return make_error(
        "keeps the asset indexes of the loaded show, but index {} has another name. Load a "
        "show without that asset, activate the version, and load this show again",
        asset->value);
  }
  return {};
}

const MediaSwitch* NameIndex::find_media_switch(MediaVersion version) const {
  const auto entry = media_switches_.find(version);
  return entry == media_switches_.end() ? nullptr : &entry->second;
}

}  // namespace cuelock
