#pragma once

#include <map>

#include "timeline/request_queue.h"

namespace cuelock {

/// Collects, for the cues of each release and frame, the surfaces that have not confirmed them. The
/// result is fixed when none is left, when those left are dark, or when the frame has passed.
class ConfirmationTracker {
 public:
  /// Other sinks confirm `unserved_surfaces`.
  explicit ConfirmationTracker(const SurfaceSet& unserved_surfaces = {})
      : unserved_surfaces_(unserved_surfaces) {}

  /// The following requests belong to a new release. `previous_index` is the one before it.
  void start_release(LogIndex previous_index) { previous_release_ = previous_index; }
  /// Requests are added in log order. Going back starts again from that request.
  void add_request(const TimedRequest& request);
  /// `surface` shows, on their frames, the cues up to `release_index` that start at or after
  /// `first_frame`.
  void confirm_adoption(SurfaceId surface, LogIndex release_index, ShowFrame first_frame);
  /// Fixes the results of the cues up to `tick`. `presented` confirm those of `tick` itself.
  void close_tick(ShowFrame tick, const SurfaceSet& presented, const SurfaceSet& dark);
  /// A leader may log the results up to `last_index`. Voters that lose that Outcome with their
  /// disks ask again, and must get the same results.
  void observe_report(LogIndex last_index) {
    reported_index_ = std::max(reported_index_, last_index);
  }
  /// A new request shows that the leader of `term` has the results up to `decided_index`.
  void observe_decision(Term term, LogIndex decided_index);
  /// `surfaces` did not show the cue, whatever they had confirmed. A reported result changes only
  /// if the next request proves that it was not logged.
  void record_miss(LogIndex index, const SurfaceSet& surfaces);
  /// Takes the groups above `index` from `previous`, the state before those requests were added
  /// again.
  void restore_groups_after(const ConfirmationTracker& previous, LogIndex index);
  /// Drops the results that a released Outcome has recorded.
  void forget_decided(LogIndex decided_index);

  /// The surfaces from which some cue still needs a confirmation.
  [[nodiscard]] SurfaceSet get_missing_surfaces() const;
  [[nodiscard]] bool has_cue_at(ShowFrame frame) const;
  /// The fixed results above `decided_index`, as far as they are consecutive and fit one message.
  /// It waits for whole releases: an Outcome for a part would occupy the disks when the rest
  /// follows.
  [[nodiscard]] Outcome get_outcome(LogIndex decided_index, LogIndex release_index) const;

 private:
  struct GroupKey {
    /// The results up to here do not depend on the group.
    LogIndex preceding_index;
    ShowFrame frame;
    auto operator<=>(const GroupKey&) const = default;
  };
  struct OpenGroup {
    /// A lower release, which a power failure made the sink forget, has another frame for a cue.
    LogIndex required_release;
    SurfaceSet missing_surfaces;
    /// With their required surfaces.
    std::vector<UnconfirmedCue> cues;
  };

  void add_unconfirmed(LogIndex index, const SurfaceSet& surfaces) {
    unconfirmed_cues_[index] = unconfirmed_cues_[index] | surfaces;
  }

  SurfaceSet unserved_surfaces_;
  LogIndex reported_index_;
  std::int64_t generation_ = 0;
  /// The results up to here were reported to an earlier generation, whose log is lost.
  LogIndex inherited_index_;
  /// The misses of reported cues since the last request.
  std::vector<UnconfirmedCue> pending_misses_;
  LogIndex previous_release_{INT64_MAX};
  LogIndex last_index_;
  std::map<GroupKey, OpenGroup> groups_;
  std::map<LogIndex, SurfaceSet> unconfirmed_cues_;
};

}  // namespace cuelock
