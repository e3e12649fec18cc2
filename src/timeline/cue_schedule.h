#pragma once

#include <map>
#include <optional>
#include <vector>

#include "timeline/timed_request.h"

namespace cuelock {

/// Identifies the cues executed so far, show-wide, and their frames.
struct CueHistory {
  std::int64_t cue_sequence = 0;
  std::uint64_t hash = 0;

  [[nodiscard]] bool matches(const FrameRecord& record) const {
    return record.cue_sequence == cue_sequence && record.history_hash == hash;
  }
};

/// The media frame that one layer shows after all the cues of one frame have changed it.
struct MediaNeed {
  LogIndex first_index;
  LogIndex last_index;
  MediaPosition position;
};

/// Executes released cues in (frame, index) order. It keeps the layers of at most one surface.
class CueSchedule {
 public:
  CueSchedule(const Rig& rig, std::optional<SurfaceId> surface) : rig_(&rig), surface_(surface) {}

  /// These two return false if they would have to undo an executed cue.
  [[nodiscard]] bool add_request(TimedRequest request);
  [[nodiscard]] bool advance_to(ShowFrame frame);

  [[nodiscard]] const CueHistory& get_history() const { return history_; }
  [[nodiscard]] const SurfaceState& get_surface_state() const { return state_; }
  /// What the scheduled cues and `unreleased` need, up to `horizon`.
  [[nodiscard]] std::vector<MediaNeed> list_media_needs(std::span<const TimedRequest> unreleased,
                                                        ShowFrame horizon) const;

 private:
  struct ScheduledCue {
    LogPosition position;
    decltype(TimedRequest::actions) actions;
  };

  const Rig* rig_;
  std::optional<SurfaceId> surface_;
  /// The cues of each frame are in log order.
  std::map<ShowFrame, std::vector<ScheduledCue>> scheduled_;
  CueKey last_executed_;
  CueHistory history_;
  SurfaceState state_;
};

}  // namespace cuelock
