#pragma once

#include "sink/confirmation_tracker.h"
#include "sink/sink_store.h"
#include "timeline/cue_schedule.h"

namespace cuelock {

/// Finds the released cues that a surface did not show on their frames.
class MissTracker {
 public:
  MissTracker(NodeContext& context, SinkStore& store, ConfirmationTracker& confirmations);

  /// `presented_time` is that of the other nodes, which may know more than an old disk. An earlier
  /// sink may have presented the later cues up to `unverified_time`.
  void observe_clock_start(ShowTime presented_time, ShowTime unverified_time);
  /// `executions` are all since the last presented tick, or since the snapshot. Projected cues are
  /// checked when there is a `complete_log`.
  void observe_tick(ShowFrame tick, std::span<const ExecutedCue> executions,
                    const SurfaceSet& presented, const SurfaceSet& out_of_service,
                    const Log* complete_log);

  [[nodiscard]] const RecentMisses& get_recent_misses() const {
    return store_.get_hard_state().misses;
  }
  /// Those since the last call, for the log of the process.
  [[nodiscard]] std::vector<CueMiss> take_new_misses() { return std::exchange(new_misses_, {}); }

 private:
  /// An execution, and the state of the surfaces on its frame.
  struct Observation {
    ExecutedCue execution;
    SurfaceSet presented;
    SurfaceSet out_of_service;
  };

  void check_observation(const Observation& observation, ShowFrame tick);
  void check_projected_cues(const Log& log, ShowFrame tick);
  void add_miss(const ExecutedCue& execution, const SurfaceSet& surfaces);

  NodeContext& context_;
  SinkStore& store_;
  ConfirmationTracker& confirmations_;
  SurfaceSet surfaces_ = context_.rig.get_pair_surfaces(context_.rig.get_pair(context_.id));
  /// The cues up to here were checked, possibly by an earlier process. Unset if that is unknown.
  std::optional<ShowFrame> checked_tick_;
  ShowFrame unverified_tick_;
  std::vector<CueMiss> new_misses_;
  /// A player's projection does not tell which surfaces a cue addresses.
  std::vector<Observation> projected_cues_;
};

}  // namespace cuelock
