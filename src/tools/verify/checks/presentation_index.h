#pragma once

#include <map>
#include <optional>

#include "model/frame_record.h"
#include "verify/missed_cues.h"

namespace cuelock::verify {

/// The surfaces that did not show a frame. `cause` is meaningless without any.
struct MissingSurfaces {
  SurfaceSet surfaces;
  MissCause cause = MissCause::kSurfaceBlank;

  bool operator==(const MissingSurfaces&) const = default;
};

/// What the recording shows about each frame. It stores only the changes between frames.
class PresentationIndex {
 public:
  explicit PresentationIndex(const SurfaceSet& all_surfaces) : all_surfaces_(all_surfaces) {}

  void begin_sink_run() { sink_restarted_ = last_tick_.has_value(); }
  /// Ignores a tick that is not after the last one.
  void add_tick(const ClosedTick& tick, std::int64_t dropped_count, const SurfaceSet& presented);

  [[nodiscard]] std::optional<ShowFrame> get_last_tick() const { return last_tick_; }
  /// Whether the last tick had a mute that began with a restart of the sink.
  [[nodiscard]] bool is_muted_by_restart() const { return is_muted_by_restart_; }
  [[nodiscard]] MissingSurfaces find_missing_surfaces(ShowFrame frame) const;
  /// The first recorded tick whose release includes `index`.
  [[nodiscard]] std::optional<ShowFrame> find_release_tick(LogIndex index) const;

 private:
  void add_gap(const ClosedTick& next_tick, std::int64_t dropped_count);

  SurfaceSet all_surfaces_;
  /// By first frame. The last interval ends with `last_tick_`.
  std::map<ShowFrame, MissingSurfaces, std::greater<>> intervals_;
  std::map<LogIndex, ShowFrame> release_ticks_;
  std::optional<ShowFrame> last_tick_;
  bool sink_restarted_ = false;
  bool was_muted_ = false;
  bool is_muted_by_restart_ = false;
};

}  // namespace cuelock::verify
