#pragma once

#include <map>
#include <optional>
#include <vector>

#include "timeline/pending_requests.h"
#include "timeline/surface_state.h"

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
  [[nodiscard]] bool add_request(PendingRequest request);
  [[nodiscard]] bool advance_to(ShowFrame frame);

  [[nodiscard]] const CueHistory& get_history() const { return history_; }
  [[nodiscard]] const SurfaceState& get_surface_state() const { return state_; }
  /// What the scheduled cues and `unreleased` need, up to `horizon`.
  [[nodiscard]] std::vector<MediaNeed> list_media_needs(const PendingRequests& unreleased,
                                                        ShowFrame horizon) const;

 private:
  struct Key {
    ShowFrame frame;
    LogIndex index;
    auto operator<=>(const Key&) const = default;
  };
  struct ScheduledCue {
    Term term;
    std::vector<Action> actions;  ///< Only those that address `surface_`.
  };

  [[nodiscard]] bool is_addressed(const Action& action) const {
    return surface_ && action.surfaces.contains(*surface_);
  }

  const Rig* rig_;
  std::optional<SurfaceId> surface_;
  std::map<Key, ScheduledCue> scheduled_;
  Key last_executed_;
  CueHistory history_;
  SurfaceState state_;
};

}  // namespace cuelock
