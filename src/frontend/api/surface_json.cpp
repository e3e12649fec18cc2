#include "api/surface_json.h"

namespace cuelock {
namespace {

template <typename Id>
std::string format_names(std::span<const Id> ids, const auto& get_name) {
  constexpr std::size_t kMaxNameCount = 8;
  const auto name_count = std::min(ids.size(), kMaxNameCount);
  std::string text;
  for (const Id id : ids.first(name_count)) text += (text.empty() ? "" : ", ") + get_name(id);
  if (name_count == ids.size()) return text;
  return fmt::format("{} and {} more", text, ids.size() - name_count);
}

}  // namespace

boost::json::array encode_surfaces(std::span<const SurfaceId> surfaces, const Rig& rig) {
  boost::json::array json;
  json.reserve(surfaces.size());
  for (const auto surface : surfaces) json.emplace_back(rig.surfaces.at(surface.value).name);
  return json;
}

SurfaceSet read_surfaces(ObjectReader& reader, std::string_view key, const NameIndex& names) {
  SurfaceSet surfaces;
  for (std::size_t index = 0; const auto& name : reader.read_array(key)) {
    const auto surface = name.is_string() ? names.find_surface(name.get_string()) : std::nullopt;
    if (!surface) {
      reader.reject_value(fmt::format("{}[{}]", key, index), name, "a surface of the cluster");
      break;
    }
    surfaces.insert(*surface);
    ++index;
  }
  return surfaces;
}

std::string format_surfaces(std::span<const SurfaceId> surfaces, const Rig& rig) {
  return format_names(surfaces, [&](SurfaceId id) { return rig.surfaces.at(id.value).name; });
}

boost::json::array encode_players(std::span<const NodeId> players, const Rig& rig) {
  boost::json::array json;
  for (const auto player : players) json.emplace_back(rig.get_node_name(player));
  return json;
}

NodeId decode_player(ObjectReader& reader, std::string_view key, const boost::json::value& value,
                     const NameIndex& names) {
  const auto node = value.is_string() ? names.find_node(value.get_string()) : std::nullopt;
  if (node && names.get_rig().get_role(*node) == Role::kPlayer) return *node;
  reader.reject_value(key, value, "a player of the cluster");
  return {};
}

std::string format_players(std::span<const NodeId> players, const Rig& rig) {
  return format_names(players, [&](NodeId id) { return rig.get_node_name(id); });
}

}  // namespace cuelock
