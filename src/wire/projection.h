#pragma once

// A player's log has the same positions as the cue log, but only what its surface needs of each
// entry: of a plain cue the frame and its own actions, and of most untimed entries nothing.

#include <span>

#include "model/action.h"
#include "model/log.h"

namespace cuelock {

struct ProjectedSlice {
  LogPosition previous;
  std::string bytes;
};

/// Decodes a range of the log once, and projects it for any number of surfaces.
class LogProjector {
 public:
  /// Takes as many of the entries in (`after`, `last`] as are sure to fit one train. Entries that
  /// are already projected are passed on unchanged. `log` must not change while this object is
  /// used.
  LogProjector(const Log& log, LogIndex after, LogIndex last);

  [[nodiscard]] LogIndex get_last_index() const { return after_ + std::ssize(entries_); }
  /// Slices that each fit one datagram or hold one entry. An empty range gives one empty slice.
  [[nodiscard]] std::vector<ProjectedSlice> make_train(SurfaceId surface) const;

 private:
  struct PackedAction {
    SurfaceSet surfaces;
    std::string bytes;
  };
  struct Entry {
    Term term;
    bool timed = false;
    /// Set for a plain cue, whose actions end at `action_end` in `actions_`.
    ShowFrame cue_frame;
    std::size_t action_end = 0;
    /// Sent to every surface.
    std::string_view payload;
  };

  /// Returns an upper bound on the entry's projected size.
  std::size_t add_entry(const LogEntry& entry);

  const Log& log_;
  LogIndex after_;
  std::vector<Entry> entries_;
  std::vector<PackedAction> actions_;
};

/// The entries of ProjectedSlice::bytes.
[[nodiscard]] std::vector<LogEntry> expand_projection(const SharedBytes& bytes);

/// The payload of a projected cue.
[[nodiscard]] std::string project_actions(std::span<const Action> actions, SurfaceId surface);
/// Removes the first action from such a payload. The result has no surfaces.
[[nodiscard]] Action take_projected_action(std::string_view& payload);

}  // namespace cuelock
