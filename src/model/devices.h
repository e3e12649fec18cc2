#pragma once

// The devices that a host supplies to the state machines. Only the reads of Disk may block, and
// they are called only from constructors.

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "model/frame_record.h"
#include "model/media.h"

namespace cuelock {

inline constexpr std::size_t kDiskBlockBytes = 4096;

/// Three integers in memory-backed storage outside the data directory. A marker survives a restart
/// of the process, is lost in a reboot, and is never rolled back with the disk.
using Marker = std::array<std::uint64_t, 3>;

/// The log file and the marker of a voter or the sink.
class Disk {
 public:
  enum class WriteState : std::uint8_t { kSynced, kInProgress, kFailed };

  virtual ~Disk() = default;

  /// The whole log file, which may end in preallocated zeros. Empty if there is none.
  [[nodiscard]] virtual std::string read_log() = 0;
  /// Writes and syncs whole blocks in the background; the host polls the node when that ends.
  /// Requires the state kSynced.
  virtual void start_write(std::uint64_t offset, std::string blocks) = 0;
  /// The state of the last write; kSynced before the first. kFailed is permanent.
  [[nodiscard]] virtual WriteState get_write_state() const = 0;

  [[nodiscard]] virtual std::optional<Marker> read_marker() = 0;
  /// Replaces or removes the marker, atomically with respect to a kill of the process.
  virtual void write_marker(const std::optional<Marker>& marker) = 0;
};

struct MediaPosition {
  AssetId asset;
  std::int64_t frame = 0;
  /// 0 denotes Rig::media_version.
  MediaVersion version;
  bool operator==(const MediaPosition&) const = default;
};

/// A player's bounded cache of verified media.
class MediaSource {
 public:
  virtual ~MediaSource() = default;

  /// The bytes of a media frame, valid until the current poll returns. If they are not in memory,
  /// starts loading them and returns nothing; the host polls the player when they are.
  virtual std::optional<std::string_view> request_frame(MediaPosition position) = 0;
  /// Sets the active version, which is verified in the background; 0 denotes Rig::media_version.
  /// Cheap enough to call on every tick.
  virtual void select_version(MediaVersion version) = 0;
  [[nodiscard]] virtual MediaStatus get_status() const = 0;
};

class Renderer {
 public:
  virtual ~Renderer() = default;

  /// Decodes one output frame from the media frames of the visible layers, which may be none.
  virtual void render_frame(std::span<const std::string_view> layers) = 0;
};

/// Receives every tick that the sink closes.
class TickRecorder {
 public:
  virtual ~TickRecorder() = default;

  virtual void record_tick(ClosedTick tick) = 0;
  /// True while ticks are being dropped, for example on a full disk.
  [[nodiscard]] virtual bool is_failing() const = 0;
};

}  // namespace cuelock
