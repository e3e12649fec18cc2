#pragma once

#include <map>
#include <set>

#include "timeline/request_queue.h"

namespace cuelock {

/// Collects, for each released cue, the surfaces that have not confirmed it. A cue's result is
/// fixed when none is left, when those left are dark, or when its frame has passed.
class ConfirmationTracker {
 public:
  void add_request(const TimedRequest& request);
  void add_release(LogIndex index);
  /// `surface` shows, on their frames, the cues up to `release_index` that start at or after
  /// `first_frame`.
  void confirm_adoption(SurfaceId surface, LogIndex release_index, ShowFrame first_frame);
  /// Applies the adoptions so far. Most are equal, and those take one pass over the cues together.
  void apply_adoptions();
  /// Fixes the results of the cues up to `tick`. `presented` confirm those of `tick` itself.
  void close_tick(ShowFrame tick, const SurfaceSet& presented, const SurfaceSet& dark);
  /// Drops the results that a released Outcome has recorded.
  void forget_decided(LogIndex decided_index);

  /// The surfaces from which some cue still needs a confirmation.
  [[nodiscard]] SurfaceSet get_missing_surfaces() const;
  [[nodiscard]] bool has_cue_at(ShowFrame frame) const;
  /// The fixed results above `decided_index`, as far as they are consecutive and fit one message.
  [[nodiscard]] Outcome get_outcome(LogIndex decided_index, LogIndex release_index) const;

 private:
  struct OpenCue {
    ShowFrame frame;
    /// A lower release, which a power failure made the sink forget, has another frame for the cue.
    LogIndex required_release;
    SurfaceSet missing_surfaces;
  };

  std::map<std::pair<LogIndex, ShowFrame>, SurfaceSet> adoptions_;
  std::set<LogIndex> releases_;
  std::map<LogIndex, OpenCue> open_cues_;
  std::map<LogIndex, SurfaceSet> unconfirmed_cues_;
};

}  // namespace cuelock
