#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "base/types.h"

namespace cuelock {

/// The first 64 bits of the digest of a manifest, which covers every byte of the media.
using MediaVersion = Tagged<struct MediaVersionTag, std::uint64_t>;

enum class MediaPhase : std::uint8_t {
  kVerifying,
  kRepairing,  ///< Some chunks are damaged, and the player is fetching them.
  kVerified,
  kMissing,  ///< The player has no valid manifest of the version.
};

/// One player's verification of the active media version.
struct MediaStatus {
  MediaVersion version;
  MediaPhase phase = MediaPhase::kVerifying;
  std::int64_t verified_bytes = 0;
  std::int64_t total_bytes = 0;
  std::int64_t repaired_chunk_count = 0;
  /// Found and not yet repaired.
  std::int64_t damaged_chunk_count = 0;
  Duration remaining_time{};
  /// Every version that is completely staged, oldest first.
  std::vector<MediaVersion> staged_versions;

  /// False for the default status, which a starting player reports until it has listed its
  /// versions.
  [[nodiscard]] bool is_known() const { return *this != MediaStatus{version}; }
  bool operator==(const MediaStatus&) const = default;
};

/// "verifying", "repairing", "verified" or "missing".
[[nodiscard]] std::string_view get_phase_name(MediaPhase phase);
/// `name` without a final "_v" or "_V" and 1 to 9 digits, as in "song_v003".
[[nodiscard]] std::string_view remove_revision_suffix(std::string_view name);
/// 16 hexadecimal digits.
[[nodiscard]] std::string format_media_version(MediaVersion version);
[[nodiscard]] std::optional<MediaVersion> parse_media_version(std::string_view text);

}  // namespace cuelock
