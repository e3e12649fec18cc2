#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "model/show.h"

namespace cuelock {

inline constexpr std::string_view kAllSurfacesName = "all";
inline constexpr std::string_view kRangeSeparator = "..";

/// {"wall-", 12} for "wall-12". A name without a number has 0.
[[nodiscard]] std::pair<std::string_view, std::uint64_t> split_numbered_name(std::string_view name);
/// Whether `first` and `last` differ only in their numbers, and the order of `rig` puts other
/// surfaces between them than the numbers do.
[[nodiscard]] bool is_ambiguous_range(SurfaceId first, SurfaceId last, const Rig& rig);

/// Resolves the names that people type in a show file or a cue sheet.
class ShowNames {
 public:
  /// `rig` must outlive this object.
  explicit ShowNames(const Rig& rig);

  /// Fails if the name is in use.
  [[nodiscard]] Result<> add_group(const SurfaceGroup& group);
  /// The union of surfaces, groups, "all" and ranges.
  [[nodiscard]] Result<SurfaceSet> find_surfaces(const std::vector<std::string>& names) const;
  /// What an export needs to repeat `names`.
  [[nodiscard]] SurfaceNames join_surface_names(const std::vector<std::string>& names) const;
  /// Also accepts the name of the asset's source file, which has an extension.
  [[nodiscard]] Result<AssetId> find_asset(const std::string& name) const;

 private:
  /// Ignores letter case and Unicode composition wherever that leaves only one match.
  template <typename Value>
  class NameMap {
   public:
    bool add_name(const std::string& name, Value value);
    [[nodiscard]] std::optional<Value> find_value(const std::string& name) const;

   private:
    std::unordered_map<std::string, Value> exact_values_;
    std::unordered_map<std::string, std::optional<Value>> folded_values_;
  };

  [[nodiscard]] Result<SurfaceSet> find_range(const std::string& name) const;

  const Rig& rig_;
  NameMap<SurfaceId> surfaces_;
  NameMap<SurfaceSet> surface_sets_;
  NameMap<AssetId> assets_;
};

}  // namespace cuelock
