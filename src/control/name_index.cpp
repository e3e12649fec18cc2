#include "control/name_index.h"

namespace cuelock {
namespace {

template <typename Map>
std::optional<typename Map::mapped_type> find_id(const Map& ids, std::string_view name) {
  const auto iterator = ids.find(name);
  if (iterator == ids.end()) return std::nullopt;
  return iterator->second;
}

}  // namespace

NameIndex::NameIndex(const Rig& rig) : rig_(rig) {
  for (SurfaceId id; id.value < rig.surfaces.size(); ++id) {
    surfaces_.emplace(rig.surfaces[id.value].name, id);
  }
  for (AssetId id; id.value < rig.assets.size(); ++id) {
    assets_.emplace(rig.assets[id.value].name, id);
  }
  for (NodeId id; id.value < rig.get_node_count(); ++id) nodes_.emplace(rig.get_node_name(id), id);
}

std::optional<SurfaceId> NameIndex::find_surface(std::string_view name) const {
  return find_id(surfaces_, name);
}

std::optional<AssetId> NameIndex::find_asset(std::string_view name) const {
  return find_id(assets_, name);
}

std::optional<NodeId> NameIndex::find_node(std::string_view name) const {
  return find_id(nodes_, name);
}

}  // namespace cuelock
