#include "model/asset_names.h"

#include <algorithm>

#include "base/hash.h"

namespace cuelock {
namespace {

std::uint32_t hash_asset_name(const Asset& asset) {
  return static_cast<std::uint32_t>(hash_bytes(asset.name)) | 1U;
}

void visit_played_assets(const Command& command, const auto& visit_asset) {
  const auto visit_actions = [&](const std::vector<Action>& actions) {
    for (const Action& action : actions) {
      if (action.type == ActionType::kPlay) visit_asset(action.asset.value);
    }
  };
  if (const auto* cue = std::get_if<Cue>(&command)) visit_actions(cue->actions);
  if (const auto* transport = std::get_if<TransportCommand>(&command)) {
    for (const auto& operation : transport->operations) visit_actions(operation.actions);
  }
}

}  // namespace

AssetNameHashes hash_asset_names(const std::vector<Asset>& assets) {
  AssetNameHashes hashes;
  for (const Asset& asset : assets)
    hashes.push_back(asset.frame_count == 0 ? 0 : hash_asset_name(asset));
  return hashes;
}

AssetNameHashes hash_played_names(const Show& show, const std::vector<Asset>& assets,
                                  std::size_t initial_count) {
  AssetNameHashes hashes;
  for (const CueList& list : show.lists) {
    for (const ShowCue& cue : list.cues) {
      for (const Action& action : cue.get_authored_actions()) {
        const std::size_t index = action.asset.value;
        if (action.type != ActionType::kPlay || index < initial_count) continue;
        hashes.resize(std::max(hashes.size(), index + 1));
        if (hashes[index] == 0) hashes[index] = hash_asset_name(assets.at(index));
      }
    }
  }
  return hashes;
}

std::vector<std::uint32_t> hash_played_names(const Command& command,
                                             const std::vector<Asset>& assets,
                                             std::size_t initial_count) {
  std::vector<std::uint32_t> hashes;
  std::size_t play_count = 0;
  visit_played_assets(command, [&](std::size_t index) {
    ++play_count;
    if (index < initial_count) return;
    hashes.resize(play_count);
    hashes.back() = hash_asset_name(assets.at(index));
  });
  return hashes;
}

bool has_name_conflict(const Request& request, const AssetNameHashes& names) {
  auto hash = request.asset_name_hashes.begin();
  bool has_conflict = false;
  visit_played_assets(request.command, [&](std::size_t index) {
    if (hash == request.asset_name_hashes.end()) return;
    has_conflict |= index < names.size() && are_different_names(*hash, names[index]);
    ++hash;
  });
  return has_conflict;
}

std::optional<AssetId> find_name_conflict(const AssetNameHashes& left,
                                          const AssetNameHashes& right) {
  for (std::size_t index = 0; index < std::min(left.size(), right.size()); ++index) {
    if (are_different_names(left[index], right[index])) return AssetId(index);
  }
  return std::nullopt;
}

}  // namespace cuelock
