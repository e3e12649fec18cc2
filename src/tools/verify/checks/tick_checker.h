#pragma once

#include <optional>
#include <vector>

#include "verify/checks/absence_tracker.h"
#include "verify/checks/blackout_tracker.h"
#include "verify/checks/pair_checker.h"
#include "verify/checks/presentation_index.h"
#include "verify/checks/stall_index.h"
#include "verify/checks/surface_checker.h"

namespace cuelock::verify {

/// Checks each tick against the log as far as the sink had released it, and fills `report.ticks`.
class TickChecker {
 public:
  /// The arguments must outlive the checker.
  TickChecker(const VerifierInput& evidence, LogInterpreter& interpreter,
              VerificationReport& report);

  void begin_sink_run();
  /// `check_tick` includes it.
  void advance_release(LogIndex release_index);
  /// With sink pairs, `tick` is that of `displayed`.
  void check_tick(const ClosedTick& tick, std::int64_t dropped_count,
                  const DisplayedTick* displayed = nullptr);
  /// Applies the rest of the log. `release_index` may include releases after the last tick.
  void finish_recording(LogIndex release_index);
  [[nodiscard]] bool has_presented_frame() const { return last_presented_tick_.has_value(); }

 private:
  void begin_recording(ShowFrame first_tick);
  /// Treats the blank ticks around a restart of the rig as its shutdown and its start-up.
  void track_rig_restart(const ClosedTick& tick);
  /// Reports each surface's blank ticks since its last frame, and returns the dark surfaces.
  SurfaceSet finish_surfaces();
  /// Compares the frames of the logged requests with those of the recording.
  void check_coverage(const std::set<LogIndex>& missed_entries);
  void report_late_kept_entry(const LoggedRequest& logged);
  void add_presented_tick(ShowFrame tick);
  [[nodiscard]] bool was_presented(ShowFrame frame) const;
  /// Unset unless the outage before `tick` was clearly longer than the ticks that it lacks.
  [[nodiscard]] std::optional<Duration> measure_outage(const ClosedTick& tick,
                                                       std::int64_t missing_count) const;
  void check_order(const ClosedTick& closed, std::int64_t dropped_count, TickDefects& defects);
  void group_records(const ClosedTick& tick);
  /// Returns whether a host stall, if `stalled`, explains the blank surfaces of `displayed`.
  bool check_pairs(const DisplayedTick& displayed, bool stalled);
  /// Returns the presented surfaces.
  SurfaceSet check_surfaces(const ClosedTick& tick, bool stalled, TickDefects& defects);
  void check_cut_offs(const ClosedTick& tick, const TickDefects& defects);

  const VerifierInput& evidence_;
  LogInterpreter& interpreter_;
  VerificationReport& report_;
  ReferenceTimeline timeline_;
  /// Those with LoggedRequest::is_kept whose frames were presented without them, and the last tick
  /// that lacked each.
  std::map<LogIndex, ShowFrame> late_kept_entries_;
  StallIndex stalls_;
  PresentationIndex presentation_;
  BlackoutTracker blackouts_;
  AbsenceTracker absences_;
  std::vector<SurfaceChecker> surfaces_;
  std::optional<PairChecker> pairs_;
  std::vector<std::vector<const ClassifiedRecord*>> records_by_surface_;
  DefectCounter all_defects_;
  DefectCounter defects_outside_stalls_;
  std::optional<ShowFrame> last_tick_;
  /// Those of `last_tick_`.
  std::optional<LocalTime> last_close_time_;
  LogIndex last_release_index_;
  std::optional<ShowFrame> last_presented_tick_;
  /// The first and the last tick of each range of consecutive presented ticks, in ascending order.
  std::vector<std::pair<ShowFrame, ShowFrame>> presented_ranges_;
  /// The recorded ticks after `last_presented_tick_`.
  std::int64_t all_blank_count_ = 0;
  bool sink_restarted_ = false;
  /// While the mute of a restarted rig lasts, the surfaces that were presented since the restart.
  std::optional<SurfaceSet> restarted_surfaces_;
};

}  // namespace cuelock::verify
