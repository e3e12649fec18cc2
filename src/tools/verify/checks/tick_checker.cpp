#include "verify/checks/tick_checker.h"

#include <algorithm>
#include <utility>

#include "verify/checks/miss_checks.h"

namespace cuelock::verify {

TickChecker::TickChecker(const VerifierInput& evidence, LogInterpreter& interpreter,
                         VerificationReport& report)
    : evidence_(evidence),
      interpreter_(interpreter),
      report_(report),
      timeline_(evidence, interpreter),
      stalls_(evidence.stalls),
      presentation_(evidence.rig.get_all_surfaces()),
      blackouts_(evidence.rig.frame_rate, interpreter, report),
      absences_(evidence.rig, interpreter.get_log()),
      records_by_surface_(evidence.rig.surfaces.size()),
      all_defects_(evidence.rig.surfaces.size()),
      defects_outside_stalls_(evidence.rig.surfaces.size()) {
  for (const SurfaceId surface : evidence.rig.get_all_surfaces().to_vector()) {
    surfaces_.emplace_back(
        evidence.rig, surface, report,
        evidence.rig.has_sink_pairs() ? SurfaceView::kDisplay : SurfaceView::kSink);
  }
  if (evidence.rig.has_sink_pairs())
    pairs_.emplace(evidence.rig, evidence.unrecorded_surfaces, report);
}

void TickChecker::begin_sink_run() {
  sink_restarted_ = true;
  presentation_.begin_sink_run();
}

void TickChecker::check_tick(const ClosedTick& tick, std::int64_t dropped_count,
                             const DisplayedTick* displayed) {
  advance_release(tick.release_index);
  if (!report_.is_selected(tick.tick)) {
    // The tick may bound a gap that extends into the selected performance.
    presentation_.add_tick(tick, dropped_count, evidence_.rig.get_all_surfaces());
    return;
  }
  if (report_.ticks.tick_count++ == 0) begin_recording(tick.tick);
  if (sink_restarted_) ++report_.ticks.sink_run_count;
  const Duration period = evidence_.rig.frame_rate.get_period();
  const LocalTime start = tick.presented_at - tick.lateness;
  bool stalled = stalls_.measure_overlap({start - (kStallReachTicks * period), start}) > 0ns;
  if (displayed != nullptr) {
    // A late tick is blank on a display.
    stalled = check_pairs(*displayed,
                          stalled || stalls_.measure_overlap({start, start + period}) > period / 2);
  }

  track_rig_restart(tick);
  TickDefects defects;
  check_order(tick, dropped_count, defects);
  const SurfaceSet absent = absences_.advance_to(tick.tick) | evidence_.unrecorded_surfaces;
  for (SurfaceId id; id.value < surfaces_.size(); ++id)
    surfaces_[id.value].set_absent(absent.contains(id));
  const SurfaceSet presented = check_surfaces(tick, stalled, defects);
  absences_.observe_presented(presented);
  // An absent surface ends its gap on each tick that presents any other.
  const SurfaceSet gapless = presented.empty() ? presented : presented | absent;
  presentation_.add_tick(tick, dropped_count, presented);
  all_blank_count_ = presented.empty() ? all_blank_count_ + 1 : 0;
  if (!presented.empty()) {
    add_presented_tick(tick.tick);
    check_cut_offs(tick, defects);
  }
  // Before the first presented frame, a late tick delays nothing.
  if (last_presented_tick_) {
    defects.late = tick.lateness > period;
    report_.ticks.max_lateness = std::max(report_.ticks.max_lateness, tick.lateness);
  }
  if (restarted_surfaces_) {
    for (const SurfaceId surface : presented.to_vector()) restarted_surfaces_->insert(surface);
  }
  const bool is_startup = restarted_surfaces_ == presented;
  all_defects_.add_tick(defects, gapless, is_startup);
  defects.late =
      defects.late && tick.lateness - stalls_.measure_overlap({start, tick.presented_at}) > period;
  defects_outside_stalls_.add_tick(defects, gapless, stalled || is_startup);
  blackouts_.add_tick({tick.tick, presented.empty() || defects.late, stalled && !defects.late,
                       presentation_.is_muted_by_restart()});
}

bool TickChecker::check_pairs(const DisplayedTick& displayed, bool stalled) {
  for (std::size_t surface = 0; surface < surfaces_.size(); ++surface) {
    if (const auto source = displayed.sources[surface]) surfaces_[surface].set_source(*source);
  }
  PairChecker& pairs = pairs_.value();
  pairs.check_outputs(displayed, timeline_.compute_frame(displayed.tick.tick), stalled);
  return stalled && pairs.can_stall_explain_blanks(displayed);
}

void TickChecker::track_rig_restart(const ClosedTick& tick) {
  if (!tick.muted && std::exchange(restarted_surfaces_, std::nullopt)) {
    for (SurfaceChecker& surface : surfaces_) surface.set_restart_tick(std::nullopt);
  }
  if (!tick.muted || !sink_restarted_ || !last_tick_) return;
  const auto is_interrupted = [&](const RecordedPerformance& performance) {
    if (performance.start_frame > *last_tick_) return false;
    return performance.contains(*last_tick_) ||
           std::ranges::any_of(surfaces_, [&](const SurfaceChecker& surface) {
             return surface.is_blank_before(performance.end_frame.value());
           });
  };
  if (std::ranges::none_of(report_.performances, is_interrupted)) {
    const SurfaceSet dark_surfaces = finish_surfaces();
    all_defects_.close_gaps(dark_surfaces);
    defects_outside_stalls_.close_gaps(dark_surfaces);
  }
  restarted_surfaces_.emplace();
  for (SurfaceChecker& surface : surfaces_) surface.set_restart_tick(tick.tick);
}

SurfaceSet TickChecker::finish_surfaces() {
  SurfaceSet dark_surfaces;
  for (SurfaceId surface; surface.value < surfaces_.size(); ++surface) {
    if (surfaces_[surface.value].finish_recording(all_blank_count_)) dark_surfaces.insert(surface);
  }
  all_blank_count_ = 0;
  return dark_surfaces;
}

void TickChecker::begin_recording(ShowFrame first_tick) {
  report_.ticks.first_tick = first_tick;
  // Every performance after the first is started by a command to a running rig.
  if (!report_.selected_performance || report_.selected_performance->number == 1) return;
  for (SurfaceChecker& surface : surfaces_) surface.omit_startup();
  all_defects_.omit_startup();
  defects_outside_stalls_.omit_startup();
}

void TickChecker::finish_recording(LogIndex release_index) {
  const auto& performance = report_.selected_performance;
  if (performance && last_tick_ && performance->end_frame == *last_tick_ + 1) {
    for (SurfaceChecker& surface : surfaces_) surface.omit_shutdown();
    all_defects_.omit_shutdown();
    defects_outside_stalls_.omit_shutdown();
    all_blank_count_ = 0;
  }
  // A later sink may have released entries and recorded no tick.
  sink_restarted_ = true;
  advance_release(release_index);
  interpreter_.apply_unreleased_entries();
  blackouts_.finish_recording();
  if (pairs_) pairs_->finish_recording(interpreter_);
  (absences_.get_waiting_surfaces() - evidence_.unrecorded_surfaces)
      .visit_members([&](SurfaceId surface) {
        report_.warnings.push_back(evidence_.rig.surfaces[surface.value].name +
                                   " was not presented after `rig apply` admitted it");
      });
  const SurfaceSet dark_surfaces = finish_surfaces();
  report_.ticks.defects = all_defects_.get_counts(dark_surfaces);
  report_.ticks.defects_outside_stalls = defects_outside_stalls_.get_counts(dark_surfaces);
  const auto missed_entries = report_missed_cues(evidence_, interpreter_, presentation_, report_);
  if (has_presented_frame()) check_coverage(missed_entries);
}

void TickChecker::check_coverage(const std::set<LogIndex>& missed_entries) {
  const ShowFrame first_tick = report_.ticks.first_tick.value();
  const ShowFrame last_tick = last_tick_.value();
  ShowFrame first_assigned_frame = first_tick;
  ShowFrame last_received_frame = last_tick;
  CueFigures& cues = report_.cues;
  bool has_unobserved_later_cue = false;
  for (const auto& [index, logged] : interpreter_.get_requests()) {
    if (!interpreter_.has_run(logged) || !logged.is_timed() || !report_.is_selected(index))
      continue;
    const ShowFrame frame = logged.stamped.assigned_frame;
    if (late_kept_entries_.contains(index)) report_late_kept_entry(logged);
    first_assigned_frame = std::min(first_assigned_frame, frame);
    last_received_frame = std::max(last_received_frame, logged.stamped.received_frame);
    if (logged.acknowledged && logged.is_cue() && interpreter_.is_executable(logged) &&
        frame <= last_presented_tick_) {
      if (!was_presented(frame)) {
        ++cues.unobserved_count;
        if (frame >= first_tick) has_unobserved_later_cue = true;
      } else if (!missed_entries.contains(index)) {
        ++cues.observed_count;
      }
    }
  }
  const auto report_incomplete = [&](std::string warning) {
    report_.incomplete = true;
    report_.warnings.push_back(std::move(warning));
  };
  // Rotation is expected, so the ticks that it removed count only for a selected performance.
  const bool is_start_rotated = evidence_.frame_logs_rotated && !report_.selected_performance;
  if ((first_assigned_frame < first_tick && !is_start_rotated) ||
      (last_received_frame > last_tick && !evidence_.is_live_copy) ||
      (has_unobserved_later_cue && report_.ticks.gap_count > 0)) {
    report_.lacks_ticks = true;
  }
  // No block counts the ticks that are missing at either end, but a release proves they existed.
  if (first_assigned_frame < first_tick) {
    report_incomplete(fmt::format("the recording starts at tick {}, but a request ran at frame {}",
                                  first_tick.value, first_assigned_frame.value));
  }
  if (last_received_frame > last_tick) {
    report_incomplete(
        fmt::format("the recording ends at tick {}, but the sink ran until at least tick {}",
                    last_tick.value, last_received_frame.value));
  }
  if (cues.unobserved_count > 0) {
    report_incomplete(
        fmt::format("P1 does not cover {} whose frame is not presented in the recording",
                    format_quantity(cues.unobserved_count, "acknowledged cue")));
  }
}

void TickChecker::report_late_kept_entry(const LoggedRequest& logged) {
  auto message =
      fmt::format("{} is in effect, but the sink that was lost did not show it on frame {}",
                  describe_request(logged), logged.stamped.assigned_frame.value);
  const bool is_late_cancel =
      logged.has_command<Cancel>() &&
      logged.stamped.target_frame <= late_kept_entries_.at(logged.position.index);
  if (logged.acknowledged && (is_late_cancel || !logged.stamped.get_required_surfaces().empty())) {
    report_.add_violation(Check::kReleasedLate, "{}, and it was acknowledged", message);
  } else {
    report_.warnings.push_back(std::move(message));
  }
}

void TickChecker::add_presented_tick(ShowFrame tick) {
  last_presented_tick_ = tick;
  if (presented_ranges_.empty() || tick > presented_ranges_.back().second + 1) {
    presented_ranges_.emplace_back(tick, tick);
  }
  presented_ranges_.back().second = std::max(presented_ranges_.back().second, tick);
}

bool TickChecker::was_presented(ShowFrame frame) const {
  const auto range = std::ranges::partition_point(
      presented_ranges_, [&](const auto& candidate) { return candidate.second < frame; });
  return range != presented_ranges_.end() && range->first <= frame;
}

void TickChecker::advance_release(LogIndex release_index) {
  const ReleaseStep step = interpreter_.release_entries(release_index);
  for (const LoggedRequest* logged : step.requests) {
    if (!last_presented_tick_ || logged->stamped.assigned_frame > *last_presented_tick_) continue;
    // The successor of a lost sink releases the kept entries before its first tick, unless it
    // was already presenting.
    if (logged->is_kept && (sink_restarted_ || pairs_)) {
      late_kept_entries_[logged->position.index] = *last_presented_tick_;
    } else {
      report_.add_violation(Check::kReleasedLate,
                            "{} has assigned_frame {}, but was released after tick {}",
                            describe_request(*logged), logged->stamped.assigned_frame.value,
                            last_presented_tick_->value);
    }
  }
  timeline_.apply_release(step);
}

std::optional<Duration> TickChecker::measure_outage(const ClosedTick& tick,
                                                    std::int64_t missing_count) const {
  constexpr Duration kMinClockPause = 500ms;
  // Another host has an unrelated monotonic clock. A reboot only makes the difference smaller.
  if (!last_close_time_ || tick.downtime.clock_skipped ||
      interpreter_.is_sink_replaced_after(evidence_.rig, last_release_index_))
    return std::nullopt;
  const Duration outage = tick.presented_at - *last_close_time_;
  if (outage - missing_count * evidence_.rig.frame_rate.get_period() < kMinClockPause)
    return std::nullopt;
  return outage;
}

void TickChecker::check_order(const ClosedTick& closed, std::int64_t dropped_count,
                              TickDefects& defects) {
  const ShowFrame tick = closed.tick;
  const ShowFrame previous = std::exchange(last_tick_, tick).value_or(tick - 1 - dropped_count);
  const bool restarted = std::exchange(sink_restarted_, false);
  const auto missing_count = tick - previous - 1;
  const auto min_outage = restarted ? measure_outage(closed, missing_count) : std::nullopt;
  if (restarted && missing_count >= 0) {
    blackouts_.add_outage(
        previous + 1, min_outage.value_or(missing_count * evidence_.rig.frame_rate.get_period()));
  }
  last_close_time_ = closed.presented_at;
  last_release_index_ = closed.release_index;
  if (restarted || missing_count != 0) {
    for (SurfaceChecker& surface : surfaces_) surface.forget_fence();
  }
  defects.rewound = missing_count < (restarted ? 0 : dropped_count);
  defects.skipped = !restarted && missing_count > dropped_count;
  if (defects.rewound || defects.skipped) {
    report_.add_violation(Check::kTickOutOfOrder, "tick {} follows tick {}", tick.value,
                          previous.value);
  } else if (missing_count > 0 || min_outage) {
    report_.ticks.missing_tick_count += missing_count;
    if (dropped_count > 0) report_.incomplete = report_.lacks_ticks = true;
    ++report_.ticks.gap_count;
    auto& gaps = report_.ticks.gaps;
    if (gaps.size() < kMaxListedEvents) {
      gaps.push_back({previous, tick, missing_count > dropped_count || min_outage, min_outage});
    }
  }
}

void TickChecker::group_records(const ClosedTick& tick) {
  const Rig& rig = evidence_.rig;
  for (auto& records : records_by_surface_) records.clear();
  for (const ClassifiedRecord& classified : tick.records) {
    if (rig.is_player(classified.player)) {
      records_by_surface_[rig.get_surface(classified.player).value].push_back(&classified);
    } else {
      report_.add_violation(Check::kDamagedRecording,
                            "tick {} has a record of node {}, which is not a player of this rig",
                            tick.tick.value, classified.player.value);
    }
  }
}

SurfaceSet TickChecker::check_surfaces(const ClosedTick& tick, bool stalled, TickDefects& defects) {
  group_records(tick);
  const ExpectedFrame& expected = timeline_.compute_frame(tick.tick);
  SurfaceSet presented_surfaces;
  const FrameRecord* first = nullptr;
  for (std::size_t surface = 0; surface < surfaces_.size(); ++surface) {
    const ClassifiedRecord* presented =
        surfaces_[surface].check_tick(records_by_surface_[surface], expected, stalled, defects);
    if (presented == nullptr) continue;
    presented_surfaces.insert(SurfaceId(surface));
    if (first == nullptr) first = &presented->record;
    defects.split = defects.split || presented->record.show_frame != first->show_frame ||
                    presented->record.cue_sequence != first->cue_sequence;
  }
  return presented_surfaces;
}

void TickChecker::check_cut_offs(const ClosedTick& tick, const TickDefects& defects) {
  if (std::ranges::none_of(evidence_.history.cut_offs, [&](const CutOff& cut_off) {
        return cut_off.interval.contains(tick.presented_at);
      })) {
    return;
  }
  ++report_.ticks.cut_off_tick_count;
  if (defects != TickDefects()) {
    report_.add_violation(Check::kWrongFrameWhileCutOff,
                          "tick {} presented a wrong frame while voters were cut off",
                          tick.tick.value);
  }
}

}  // namespace cuelock::verify
