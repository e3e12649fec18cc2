#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "model/rig.h"

namespace cuelock {

/// Maps the names in a rig to ids. Build it once; `rig` must outlive it.
class NameIndex {
 public:
  explicit NameIndex(const Rig& rig);

  [[nodiscard]] const Rig& get_rig() const { return rig_; }
  [[nodiscard]] std::optional<SurfaceId> find_surface(std::string_view name) const;
  [[nodiscard]] std::optional<AssetId> find_asset(std::string_view name) const;
  [[nodiscard]] std::optional<NodeId> find_node(std::string_view name) const;

 private:
  struct NameHash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  template <typename Id>
  using IdMap = boost::unordered_flat_map<std::string, Id, NameHash, std::equal_to<>>;

  const Rig& rig_;
  IdMap<SurfaceId> surfaces_;
  IdMap<AssetId> assets_;
  IdMap<NodeId> nodes_;
};

}  // namespace cuelock
