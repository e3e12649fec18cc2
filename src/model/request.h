#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "model/rig.h"

namespace cuelock {

inline constexpr std::int64_t kFullOpacity = 65535;
inline constexpr std::int64_t kDefaultMaxDelayFrames = 60;
inline constexpr std::size_t kMaxActionCount = 1024;
inline constexpr std::size_t kMaxIdentifierBytes = 128;
/// The upper limit of every frame number and frame count in a request: 414 days at 60 fps.
inline constexpr std::int64_t kMaxFrameCount = INT32_MAX;

enum class ActionType : std::uint8_t { kPlay, kStop, kPause, kResume, kSeek, kFade };

/// Fields that `type` does not use are zero.
struct Action {
  ActionType type = ActionType::kPlay;
  SurfaceSet surfaces;
  std::size_t layer = 0;
  AssetId asset;                     ///< play
  bool loop = false;                 ///< play
  std::int64_t position_frames = 0;  ///< play, seek
  std::int64_t opacity = 0;          ///< fade: 0 to kFullOpacity
  std::int64_t duration_frames = 0;  ///< fade

  bool operator==(const Action&) const = default;
};

/// Actions that run in order on one frame.
struct Cue {
  std::vector<Action> actions;
  bool operator==(const Cue&) const = default;
};

/// Removes a scheduled cue before its frame.
struct Cancel {
  std::string target_request_id;
  bool operator==(const Cancel&) const = default;
};

/// Takes a surface out of service, so that cues stop waiting for it, or returns it. It changes no
/// frame and is therefore untimed: it is acknowledged when it commits.
struct ServiceChange {
  SurfaceId surface;
  bool in_service = false;
  bool operator==(const ServiceChange&) const = default;
};

/// Activates a media version on one frame everywhere. It cannot be scheduled ahead.
struct MediaSwitch {
  MediaVersion version;
  /// Indexed by AssetId; 0 for an asset that the version lacks.
  std::vector<std::int64_t> frame_counts;
  /// Every surface of the rig.
  SurfaceSet surfaces;

  [[nodiscard]] std::int64_t get_frame_count(AssetId asset) const {
    return asset.value < frame_counts.size() ? frame_counts[asset.value] : 0;
  }
  bool operator==(const MediaSwitch&) const = default;
};

[[nodiscard]] MediaSwitch make_media_switch(const Rig& rig, MediaVersion version,
                                            const std::vector<Asset>& assets);
[[nodiscard]] inline MediaSwitch get_initial_media(const Rig& rig) {
  return make_media_switch(rig, rig.media_version, rig.assets);
}

using Command = std::variant<Cue, Cancel, ServiceChange, MediaSwitch>;

/// The one type to which every control protocol translates its input.
struct Request {
  std::string request_id;
  std::string console;
  Command command;
  std::optional<ShowFrame> at_frame;
  std::optional<std::int64_t> delay_frames;
  std::int64_t max_delay_frames = kDefaultMaxDelayFrames;

  bool operator==(const Request&) const = default;
};

/// Checks every limit, so that executing a valid request cannot fail on any player.
[[nodiscard]] Result<> validate_request(const Request& request, const Rig& rig);

/// A hash of the command and its timing. A retry has the same fingerprint from any console.
[[nodiscard]] std::uint64_t compute_fingerprint(const Request& request);

/// The surfaces of a cue's actions or a media switch; empty for other commands.
[[nodiscard]] SurfaceSet get_addressed_surfaces(const Request& request);

}  // namespace cuelock
