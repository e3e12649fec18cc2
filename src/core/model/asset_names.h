#pragma once

// The log refers to assets by index, and a machine that lacks the earlier versions stages another
// name under the same index. Hashes of the names reveal that, also after a manifest is deleted.

#include <optional>
#include <vector>

#include "model/request.h"

namespace cuelock {

/// Indexed by AssetId; 0 for an index without an asset.
using AssetNameHashes = std::vector<std::uint32_t>;
/// Conflicts with every name, because their hashes are odd.
inline constexpr std::uint32_t kUnknownNameHash = 2;

[[nodiscard]] constexpr bool are_different_names(std::uint32_t left, std::uint32_t right) {
  return left != 0 && right != 0 && left != right;
}

/// Omits removed assets.
[[nodiscard]] AssetNameHashes hash_asset_names(const std::vector<Asset>& assets);
/// Of the assets that `show` plays, except the first `initial_count`, which every version shares.
[[nodiscard]] AssetNameHashes hash_played_names(const Show& show, const std::vector<Asset>& assets,
                                                std::size_t initial_count);
/// The value of Request::asset_name_hashes.
[[nodiscard]] std::vector<std::uint32_t> hash_played_names(const Command& command,
                                                           const std::vector<Asset>& assets,
                                                           std::size_t initial_count);
/// Whether `request` plays an index under another name than the one in `names`.
[[nodiscard]] bool has_name_conflict(const Request& request, const AssetNameHashes& names);
/// The first index at which both have an asset, but with different names.
[[nodiscard]] std::optional<AssetId> find_name_conflict(const AssetNameHashes& left,
                                                        const AssetNameHashes& right);

}  // namespace cuelock
