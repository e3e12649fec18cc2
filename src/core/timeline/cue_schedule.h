#pragma once

#include <map>
#include <vector>

#include "base/state_fields.h"
#include "timeline/layer.h"
#include "timeline/request_queue.h"

namespace cuelock {

/// The media frame that one layer shows after all the cues of one frame have changed it.
struct MediaNeed {
  ShowFrame frame;
  LogIndex first_index;
  LogIndex last_index;
  MediaPosition position;
  Layer layer;
};

/// A request or a step that has run. At most one pointer is set: none for a projected cue.
struct ExecutedCue {
  CueKey key;
  std::shared_ptr<const StampedRequest> stamped;
  std::shared_ptr<const Step> step;
  std::string list;
};

/// Executes released cues in (frame, index) order.
class CueSchedule {
 public:
  explicit CueSchedule(Snapshot snapshot);

  /// These two return false if they would have to undo an executed cue.
  [[nodiscard]] bool add_request(ScheduledCue request);
  [[nodiscard]] bool advance_to(ShowFrame frame, std::vector<ExecutedCue>* executions = nullptr);
  /// For a forecast: takes the `requests` up to `last_index`, and advances to `frame`.
  void execute_requests(RequestQueue& requests, LogIndex last_index, ShowFrame frame);

  [[nodiscard]] const PlaybackState& get_state() const { return state_; }
  [[nodiscard]] const auto& get_scheduled_cues() const { return scheduled_; }
  /// What the scheduled cues and `unreleased` need, up to `horizon`, and sequences up to
  /// `step_horizon`, earliest first. Thousands of released cues shorten `horizon`, at most to
  /// `step_horizon`. Requires one surface.
  [[nodiscard]] std::vector<MediaNeed> list_media_needs(std::span<const TimedRequest> unreleased,
                                                        ShowFrame horizon,
                                                        ShowFrame step_horizon) const;
  /// The part of this schedule that concerns `surfaces`, which is at most one of its own.
  [[nodiscard]] Snapshot make_snapshot(LogPosition position, SurfaceRange surfaces) const;

 private:
  void discard_before_panic();

  PlaybackState state_;
  /// The cues of each frame are in log order.
  std::map<ShowFrame, std::vector<ScheduledCue>> scheduled_;

  CUELOCK_STATE_FIELDS(state_, scheduled_)
};

}  // namespace cuelock
