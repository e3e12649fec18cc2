#pragma once

// A player's log has the same positions as the cue log, but only what its surface needs of each
// entry: of a plain cue the frame and its own actions, and of most untimed entries nothing.

#include <span>

#include "model/action.h"
#include "model/log.h"

namespace cuelock {

/// Decodes a range of the log once, and projects it for any number of surfaces. A projection is a
/// copy of what all surfaces share, with the cues replaced that have more actions for this one.
class LogProjector {
 public:
  /// Takes as many of the entries in (`after`, `last`] as fit one message. Entries that are already
  /// projected are passed on unchanged.
  LogProjector(const Rig& rig, const Log& log, LogIndex after, LogIndex last);

  [[nodiscard]] LogPosition get_previous() const { return previous_; }
  [[nodiscard]] LogPosition get_last() const { return last_; }
  [[nodiscard]] std::string project_entries(SurfaceId surface) const;

 private:
  struct PackedAction {
    SurfaceSet surfaces;
    std::string bytes;
  };
  /// A cue with an action on only some surfaces: its range in `common_`, and that in `actions_`.
  struct PartialCue {
    std::size_t begin_offset = 0;
    std::size_t end_offset = 0;
    std::size_t first_action = 0;
    std::size_t action_count = 0;
  };

  void add_entry(const LogEntry& entry);
  void add_cue(const std::vector<Action>& actions);
  void select_frame(ShowFrame frame);

  SurfaceSet all_surfaces_;
  LogPosition previous_;
  LogPosition last_;
  ShowFrame frame_;
  std::string common_;
  std::vector<PartialCue> partial_cues_;
  std::vector<SurfaceSet> partial_surfaces_;  ///< Parallel to `partial_cues_`.
  std::vector<PackedAction> actions_;
  /// How much each surface's projection exceeds `common_`.
  std::vector<std::size_t> extra_bytes_;
  std::size_t max_extra_bytes_ = 0;
};

/// The entries of a projection.
[[nodiscard]] std::vector<LogEntry> expand_projection(const SharedBytes& bytes);

/// The payload of a projected cue.
[[nodiscard]] std::string project_actions(std::span<const Action> actions, SurfaceId surface);
/// Removes the first action from such a payload. The result has no surfaces.
[[nodiscard]] Action take_projected_action(std::string_view& payload);

}  // namespace cuelock
