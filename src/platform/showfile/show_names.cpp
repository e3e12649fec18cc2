#include "showfile/show_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <set>

#include "model/media.h"
#include "parsing/unicode.h"

namespace cuelock {

std::pair<std::string_view, std::uint64_t> split_numbered_name(std::string_view name) {
  const std::size_t offset = name.find_last_not_of("0123456789") + 1;
  std::uint64_t number = 0;
  std::from_chars(name.begin() + offset, name.end(), number);
  return {name.substr(0, offset), number};
}

bool is_ambiguous_range(SurfaceId first, SurfaceId last, const Rig& rig) {
  const auto get_key = [&](SurfaceId id) {
    return split_numbered_name(rig.surfaces[id.value].name);
  };
  const auto [minimum, maximum] = std::minmax({get_key(first), get_key(last)});
  if (first == last || minimum.first != maximum.first) return false;
  for (SurfaceId id; id.value < rig.surfaces.size(); ++id) {
    const auto key = get_key(id);
    if ((minimum <= key && key <= maximum) != (first <= id && id <= last)) return true;
  }
  return false;
}

template <typename Value>
bool ShowNames::NameMap<Value>::add_name(const std::string& name, Value value) {
  if (!exact_values_.emplace(name, value).second) return false;
  const auto [entry, is_unique] = folded_values_.emplace(fold_case(name), value);
  if (!is_unique) entry->second.reset();
  return true;
}

template <typename Value>
std::optional<Value> ShowNames::NameMap<Value>::find_value(const std::string& name) const {
  if (const auto entry = exact_values_.find(name); entry != exact_values_.end()) {
    return entry->second;
  }
  const auto entry = folded_values_.find(fold_case(name));
  return entry == folded_values_.end() ? std::nullopt : entry->second;
}

ShowNames::ShowNames(const Rig& rig) : rig_(rig) {
  surface_sets_.add_name(std::string(kAllSurfacesName), rig.get_addressable_surfaces());
  for (SurfaceId id; id.value < rig.surfaces.size(); ++id) {
    for (const std::string& name : rig.surfaces[id.value].list_names()) {
      surfaces_.add_name(name, id);
      surface_sets_.add_name(name, {id});
    }
  }
  for (AssetId id; id.value < rig.assets.size(); ++id) {
    assets_.add_name(rig.assets[id.value].name, id);
  }
}

Result<> ShowNames::add_group(const SurfaceGroup& group) {
  if (surface_sets_.add_name(group.name, group.surfaces)) return {};
  return make_error("{:?} already names a surface or a group", group.name);
}

Result<SurfaceSet> ShowNames::find_surfaces(const std::vector<std::string>& names) const {
  if (names.empty()) return make_error("expected a surface, a group or \"all\"");
  SurfaceSet surfaces;
  for (const std::string& name : names) {
    const auto named = surface_sets_.find_value(name);
    auto members = named ? *named : find_range(name);
    if (!members) return members;
    surfaces = surfaces | *members;
  }
  return surfaces;
}

SurfaceNames ShowNames::join_surface_names(const std::vector<std::string>& names) const {
  const auto is_group = [&](const std::string& name) {
    return name == kAllSurfacesName ||
           (!surfaces_.find_value(name) && surface_sets_.find_value(name));
  };
  return std::ranges::any_of(names, is_group) ? fmt::to_string(fmt::join(names, " ")) : "";
}

Result<SurfaceSet> ShowNames::find_range(const std::string& name) const {
  const std::size_t offset = name.find(kRangeSeparator);
  if (offset == std::string::npos) {
    return make_error("{:?} is not a surface, a group or \"all\"", name);
  }
  const std::string first_name = name.substr(0, offset);
  const std::string last_name = name.substr(offset + kRangeSeparator.size());
  const auto first = surfaces_.find_value(first_name);
  const auto last = surfaces_.find_value(last_name);
  if (!first || !last) {
    return make_error("{:?} in the range {:?} is not a surface", first ? last_name : first_name,
                      name);
  }
  if (*first > *last) {
    return make_error("the range {:?} must name two surfaces in the order of the rig", name);
  }
  // Renaming a surface does not invalidate the ranges that contain it.
  if (is_ambiguous_range(*first, *last, rig_) &&
      is_ambiguous_range(*first, *last, rig_.revert_names())) {
    return make_error(
        "the range {:?} has other surfaces in the order of the rig than by their numbers; list the "
        "names",
        name);
  }
  SurfaceSet surfaces;
  for (SurfaceId id = *first; id <= *last; ++id) surfaces.insert(id);
  return surfaces;
}

Result<AssetId> ShowNames::find_asset(const std::string& name) const {
  if (const auto asset = assets_.find_value(name)) return *asset;
  // Any other suffix, such as ".v2" or ".final", may denote another asset.
  static const std::set<std::string> kExtensions{".avi", ".jpg", ".m4v", ".mkv", ".mov",
                                                 ".mp4", ".mxf", ".png", ".webm"};
  const std::string extension = std::filesystem::path(name).extension();
  std::string stem = name;
  if (kExtensions.contains(fold_case(extension))) stem.resize(name.size() - extension.size());
  if (const auto asset = assets_.find_value(stem)) return *asset;
  std::ranges::replace(stem, '\\', '/');
  if (const auto asset = assets_.find_value(stem)) return *asset;
  if (const auto asset = assets_.find_value(std::string(remove_revision_suffix(stem))))
    return *asset;

  const std::string suffix = "/" + fold_case(stem.substr(stem.rfind('/') + 1));
  const auto similar = std::ranges::find_if(rig_.assets, [&](const Asset& asset) {
    return fold_case("/" + asset.name).ends_with(suffix);
  });
  return make_error("{:?} is not an asset of any staged media version; {}", name,
                    similar == rig_.assets.end()
                        ? "see `cuelock media list` and `cuelock media push`"
                        : fmt::format("did you mean {:?}?", similar->name));
}

}  // namespace cuelock
