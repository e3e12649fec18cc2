#include "model/action.h"

#include "base/hash.h"
#include "model/validation.h"

namespace cuelock {
namespace {

Result<> validate_action(const Action& action, const Rig& rig) {
  if (action.surfaces.empty()) return make_error("surfaces is empty");
  if (!(action.surfaces - rig.get_addressable_surfaces()).empty()) {
    return make_error("surfaces has a surface that is not in the rig");
  }
  auto max_position = kMaxFrameCount;
  if (action.type == ActionType::kPlay) {
    if (action.asset.value >= rig.assets.size() ||
        rig.assets[action.asset.value].frame_count == 0) {
      return make_error("asset {} is not in the manifest", action.asset.value);
    }
    max_position = rig.assets[action.asset.value].frame_count - 1;
  }
  if (!action.region.is_whole() && !action.region.is_valid())
    return make_error("region must have an area, and lie within the clip");
  const std::int64_t max_layer = action.type == ActionType::kLevel ? kMasterLayer : kLayerCount - 1;
  return validate_ranges({{"layer", static_cast<std::int64_t>(action.layer), max_layer},
                          {"position_frames", action.position_frames, max_position},
                          {"opacity", action.opacity, kFullOpacity},
                          {"duration_frames", action.duration_frames, kMaxFrameCount}});
}

}  // namespace

Result<> validate_actions(const std::vector<Action>& actions, const Rig& rig) {
  if (actions.size() > kMaxActionCount) {
    return make_error("actions has {} elements; it must have 1 to {}", actions.size(),
                      kMaxActionCount);
  }
  for (std::size_t index = 0; index < actions.size(); ++index) {
    if (const auto result = validate_action(actions[index], rig); !result) {
      return make_error("actions[{}].{}", index, result.error().message);
    }
  }
  return {};
}

std::uint64_t hash_actions(const std::vector<Action>& actions, std::uint64_t hash) {
  for (const auto& action : actions) {
    hash = hash_integers(hash, action.type, hash_bytes(action.surfaces.get_bitmap()), action.layer,
                         action.asset.value, action.loop, action.position_frames, action.opacity,
                         action.duration_frames);
    if (const auto& region = action.region; !region.is_whole())
      hash = hash_integers(hash, region.left, region.top, region.right, region.bottom);
  }
  return hash;
}

}  // namespace cuelock
