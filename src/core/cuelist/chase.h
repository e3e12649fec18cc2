#pragma once

#include "cuelist/resolver.h"
#include "cuelist/timecode_schedule.h"
#include "cuelist/timecode_tracker.h"

namespace cuelock {

/// Decides, on the leader, when a list's last anchor no longer describes its timecode source. It
/// keeps only a cache, so a new leader continues from the log.
class Chase {
 public:
  /// The anchors to log now. `era` is ClockBound::era.
  [[nodiscard]] std::vector<ResolvedOperation> make_anchors(const TimecodeTracker& tracker,
                                                            const ShowInputs& inputs,
                                                            ShowFrame frame, ShowTime era);

 private:
  [[nodiscard]] TimecodeSchedule& get_schedule(const CueList& list, const ShowInputs& inputs);
  /// The first start or locate restores the layers of all, before any of their steps can run.
  void add_restored_layers(std::vector<ResolvedOperation>& operations, const ShowInputs& inputs,
                           ShowFrame frame);

  /// The timecode schedule of each list, and the show and media that they were made for.
  std::map<const CueList*, TimecodeSchedule> schedules_;
  std::pair<LogIndex, MediaVersion> schedules_key_;
  ShowFrame next_page_frame_;
};

[[nodiscard]] bool is_rate_mismatch(TimecodeRate list_rate, TimecodeRate source_rate);

}  // namespace cuelock
