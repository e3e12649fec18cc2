#include "control/surface_json.h"

namespace cuelock {

boost::json::array encode_surfaces(std::span<const SurfaceId> surfaces, const Rig& rig) {
  boost::json::array json;
  json.reserve(surfaces.size());
  for (const auto surface : surfaces) json.emplace_back(rig.surfaces.at(surface.value).name);
  return json;
}

SurfaceSet read_surfaces(ObjectReader& reader, std::string_view key, const NameIndex& names) {
  const auto& json = reader.read_value(key);
  if (!json.is_array()) {
    if (json == "all") return names.get_rig().get_all_surfaces();
    reader.reject_value(key, json, "an array of surface names or \"all\"");
    return {};
  }
  SurfaceSet surfaces;
  for (std::size_t index = 0; const auto& name : json.get_array()) {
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
  constexpr std::size_t kMaxNameCount = 8;
  const auto name_count = std::min(surfaces.size(), kMaxNameCount);
  std::string text;
  for (const auto surface : surfaces.first(name_count)) {
    text += (text.empty() ? "" : ", ") + rig.surfaces.at(surface.value).name;
  }
  if (name_count == surfaces.size()) return text;
  return fmt::format("{} and {} more", text, surfaces.size() - name_count);
}

}  // namespace cuelock
