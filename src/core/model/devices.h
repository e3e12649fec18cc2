#pragma once

// The devices that a host supplies to the state machines. None of them blocks. model/disk.h has
// the storage.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "model/disk.h"
#include "model/frame_record.h"
#include "model/media.h"
#include "model/region.h"

namespace cuelock {

struct MediaPosition {
  AssetId asset;
  std::int64_t frame = 0;
  /// 0 denotes Rig::media_version.
  MediaVersion version;
  /// A MediaSource need not load the rest of the frame.
  Region region;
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
  /// Precedes the sink's ticks and holds in that epoch, also after a restart.
  virtual void record_assertion(const EpochAssertion& assertion) = 0;
  /// True while ticks are being dropped, for example on a full disk.
  [[nodiscard]] virtual bool is_failing() const = 0;
};

}  // namespace cuelock
