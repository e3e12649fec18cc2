#pragma once

#include <deque>
#include <functional>

#include "timeline/snapshot_builder.h"

namespace cuelock {

/// Evaluates state(surface, frame) as a function of the released log.
///
/// The evaluation is incremental. Whenever new information contradicts what has been executed (a
/// release that arrives after its frame, a replaced entry, a clock that steps back), it starts
/// again from the snapshot, so the result never depends on the order in which this node learned
/// things.
class Timeline {
 public:
  /// Called for each request whose frame becomes final, and again after a rebuild.
  using ReleaseObserver = std::function<void(const TimedRequest&)>;

  Timeline(NodeContext& context, const Log& log, const SnapshotBuilder& snapshots,
           ReleaseObserver observer = {});

  /// Reads the changes to the log. `release_index` must be in it.
  void follow_log(LogIndex release_index);
  /// Executes the released cues up to `frame`. The state is of a later frame only if the show clock
  /// has gone back past the snapshot.
  const PlaybackState& advance_to(ShowFrame frame);
  /// Starts again from the snapshot as soon as the release reaches `release_index`.
  void request_rebuild(LogIndex release_index);

  [[nodiscard]] const PlaybackState& get_state() const { return schedule_.get_state(); }
  [[nodiscard]] std::span<const TimedRequest> get_unreleased() const {
    return unreleased_.get_requests();
  }
  /// What has run since the last call or rebuild. It is recorded only with a ReleaseObserver.
  [[nodiscard]] std::vector<ExecutedCue> take_executions() {
    return std::exchange(executions_, {});
  }
  /// The last one that is not released, or 0.
  [[nodiscard]] LogIndex find_last_reschedule() const;
  /// `last_index` of the last released Outcome.
  [[nodiscard]] LogIndex get_decided_index() const { return decided_index_; }
  [[nodiscard]] std::vector<MediaNeed> list_media_needs(ShowFrame horizon,
                                                        ShowFrame step_horizon) const {
    return schedule_.list_media_needs(get_unreleased(), horizon, step_horizon);
  }

 private:
  /// True if the release includes requests that an uncommitted Reschedule has moved in this log.
  [[nodiscard]] bool voids_reschedule(LogIndex release_index) const;
  void read_log(LogIndex release_index);
  void read_entries(LogIndex last);

  void finalize_requests(LogIndex last);

  void rebuild_state(LogIndex release_index);

  NodeContext& context_;
  const Log& log_;
  const SnapshotBuilder& snapshots_;
  ReleaseObserver observer_;

  CueSchedule schedule_;
  std::vector<ExecutedCue> executions_;
  RequestQueue unreleased_;
  std::deque<Declaration> declarations_;  ///< The unreleased ones.
  LogPosition read_position_;
  /// Requests up to here are in `schedule_`. A declaration can take it past `release_index_`.
  LogPosition final_position_;
  LogIndex release_index_;
  LogIndex decided_index_;
  /// The state is wrong for any release at or above this index.
  std::optional<LogIndex> rebuild_index_;
};

}  // namespace cuelock
