#pragma once

#include "timeline/cue_schedule.h"

namespace cuelock {

/// A copy of all that determines the layers on `frame`, so that another thread can evaluate them.
struct PlaybackForecast {
  ShowFrame frame;
  LogIndex release_index;
  /// The state of a SnapshotBuilder that has read up to `read_index`.
  CueSchedule schedule;
  RequestQueue unsettled;
  LogIndex read_index;
  /// The entries after `read_index`, up to `release_index`.
  std::vector<LogEntry> entries;
  /// When the last Stop, panic or start of a performance arrived, released or not. 0 without one.
  ShowFrame stop_frame;

  /// Decodes `entries` and executes the released cues up to `frame`.
  [[nodiscard]] CueSchedule compute_schedule() const;
  [[nodiscard]] PlaybackState compute_state() const { return compute_schedule().get_state(); }
};

}  // namespace cuelock
