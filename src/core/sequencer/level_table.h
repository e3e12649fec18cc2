#pragma once

#include <map>

#include "base/state_fields.h"
#include "model/playback_state.h"
#include "model/show_status.h"

namespace cuelock {

/// The level of every layer of every surface, and the time of the input that set it. The times
/// order fader moves, so a voter can repeat a move for any duration without undoing a later one.
class LevelTable {
 public:
  explicit LevelTable(std::size_t surface_count) : faders_(surface_count * kFaderCount) {}

  void set_level(const Action& action, ShowTime time);
  /// The surfaces of `move` whose level was set at or after `time`.
  [[nodiscard]] SurfaceSet find_superseded(const Action& move, ShowTime time) const;
  /// The last time at which one of the levels of `move` was set.
  [[nodiscard]] ShowTime get_last_time(const Action& move) const;
  /// One kLevel action for each layer and level below full, in ascending order.
  [[nodiscard]] std::vector<Action> list_reduced_levels() const;

 private:
  struct Fader {
    std::int64_t level = kFullOpacity;
    ShowTime time = ShowTime::min();
  };

  std::vector<Fader> faders_;

  CUELOCK_STATE_FIELDS(faders_)
};

/// The kLevel actions that `stamped` executes, those of a start of a performance included.
[[nodiscard]] std::vector<Action> list_level_actions(const StampedRequest& stamped);

/// A LevelTable as a function of the frame. Requests must be added in log order.
class LevelSchedule {
 public:
  explicit LevelSchedule(const Rig& rig)
      : frame_rate_(rig.frame_rate), table_(rig.surfaces.size()) {}

  void add_request(LogIndex index, const StampedRequest& stamped);
  /// Requires that no later request can cancel a change up to `frame`.
  void settle_changes(ShowFrame frame);
  /// Includes the immediate requests after `frame`, which nothing can cancel.
  [[nodiscard]] LevelTable compute_table(ShowFrame frame) const;
  /// Applies an immediate request that has not been added.
  void preview_request(const StampedRequest& stamped, LevelTable& table) const;

 private:
  struct Change {
    std::vector<std::pair<Action, ShowTime>> levels;
    bool is_immediate = false;

    void apply_to(LevelTable& table) const;
  };

  [[nodiscard]] Change make_change(const StampedRequest& stamped) const;

  FrameRate frame_rate_;
  LevelTable table_;
  std::map<CueKey, Change> changes_;
  ShowFrame last_immediate_frame_;

  CUELOCK_STATE_FIELDS(frame_rate_, table_, changes_, last_immediate_frame_)
};

}  // namespace cuelock
