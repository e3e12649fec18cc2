#pragma once

#include <cstdint>

#include "base/result.h"
#include "model/region.h"
#include "model/rig.h"

namespace cuelock {

inline constexpr std::int64_t kFullOpacity = 65535;
inline constexpr std::size_t kMaxActionCount = 1024;
inline constexpr std::size_t kMaxIdentifierBytes = 128;
/// The upper limit of every frame number and frame count in a request: 414 days at 60 fps.
inline constexpr std::int64_t kMaxFrameCount = INT32_MAX;

/// The values are stored in the log.
enum class ActionType : std::uint8_t { kPlay, kStop, kPause, kResume, kSeek, kFade, kLevel };

/// Fields that `type` does not use are zero.
struct Action {
  ActionType type = ActionType::kPlay;
  SurfaceSet surfaces;
  std::size_t layer = 0;             ///< level: also kMasterLayer
  AssetId asset;                     ///< play
  bool loop = false;                 ///< play
  std::int64_t position_frames = 0;  ///< play, seek
  std::int64_t opacity = 0;          ///< fade, level: 0 to kFullOpacity
  std::int64_t duration_frames = 0;  ///< fade; play and stop: a crossfade
  Region region;                     ///< play

  [[nodiscard]] bool replaces_clip() const { return type <= ActionType::kStop; }
  bool operator==(const Action&) const = default;
};

/// Accepts an empty vector.
[[nodiscard]] Result<> validate_actions(const std::vector<Action>& actions, const Rig& rig);
[[nodiscard]] std::uint64_t hash_actions(const std::vector<Action>& actions, std::uint64_t hash);

}  // namespace cuelock
