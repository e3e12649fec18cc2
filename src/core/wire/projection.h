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
  /// A message is lost with any of its datagrams.
  static constexpr std::size_t kMaxMessageBytes = 16 * kDatagramPayloadBudget;

  /// Takes the first entry in (`after`, `last`], and as many more as keep every projection within
  /// `max_bytes`. Entries that are already projected are passed on unchanged.
  LogProjector(const Rig& rig, const Log& log, LogIndex after, LogIndex last,
               std::size_t max_bytes = kMaxMessageBytes);

  /// Continues up to `last`. Requires that `log` still has `get_last()`.
  void add_entries(const Log& log, LogIndex last);

  /// An upper bound for the size of a projection.
  [[nodiscard]] std::size_t get_max_size() const { return common_.size() + max_extra_bytes_; }
  /// The surfaces whose hold the release of these entries may need.
  [[nodiscard]] const SurfaceSet& get_hold_surfaces() const { return hold_surfaces_; }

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
  std::size_t max_bytes_;
  bool is_full_ = false;
  SurfaceSet hold_surfaces_;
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
