#include "verify/checks/surface_checker.h"

namespace cuelock::verify {
namespace {

bool is_epoch_of_slot(Epoch epoch, std::size_t slot) {
  return (epoch.value % 2 == 1) == (slot == 0);
}

bool has_valid_epoch(const ClassifiedRecord& classified, std::size_t slot, const Fence& fence) {
  const Epoch epoch = classified.record.epoch;
  if (classified.incarnation == fence.holder) return epoch == fence.epoch;
  return epoch > fence.epoch && epoch <= fence.epoch + 2 && is_epoch_of_slot(epoch, slot);
}

}  // namespace

const ClassifiedRecord* SurfaceChecker::check_tick(Records records, const ExpectedFrame& expected,
                                                   bool stalled, TickDefects& defects) {
  for (const ClassifiedRecord* classified : records) {
    if (classified->verdict == Verdict::kStaleEpoch) {
      ++report_.ticks.stale_epoch_count;
    } else if (classified->verdict == Verdict::kStandby) {
      ++report_.ticks.standby_count;
      TickDefects invisible_defects;
      check_content(*classified, expected, invisible_defects);
    } else if (classified->verdict == Verdict::kPresented) {
      ++report_.ticks.presented_count;
      check_content(*classified, expected, defects);
    }
  }
  const ClassifiedRecord* presented = find_presented_record(records, expected.frame);
  if (presented == nullptr && is_absent_) {
    // The blank ticks before the removal remain defects.
    if (fence_ && blank_.tick_count > 0) report_blank_interval(blank_.tick_count);
    if (fence_ && blank_.tick_count > kMaxTakeoverBlankTicks) ++report_.ticks.dark_interval_count;
    // The sink must still present a good record.
    check_blank_tick(records, expected, stalled);
    blank_ = {};
    forget_fence();
    return nullptr;
  }
  if (presented == nullptr) {
    check_blank_tick(records, expected, stalled);
    return nullptr;
  }
  check_epoch(*presented, expected.frame);
  check_resumption(*presented, expected.frame);
  fence_ = {presented->record.epoch, presented->incarnation};
  fence_known_ = true;
  blank_ = {};
  return presented;
}

void SurfaceChecker::check_fence(Records records, ShowFrame tick) {
  if (const ClassifiedRecord* presented = find_presented_record(records, tick)) {
    check_epoch(*presented, tick);
    fence_ = {presented->record.epoch, presented->incarnation};
  }
  forget_fence();
}

const ClassifiedRecord* SurfaceChecker::find_presented_record(Records records, ShowFrame tick) {
  const ClassifiedRecord* presented = nullptr;
  for (const ClassifiedRecord* classified : records) {
    if (classified->verdict != Verdict::kPresented) continue;
    if (presented == nullptr) {
      presented = classified;
    } else {
      add_violation(Check::kSeveralPresented, tick, *classified,
                    "is not the only presented record of its surface");
    }
  }
  return presented;
}

bool SurfaceChecker::finish_recording(std::int64_t all_blank_count) {
  const auto max_shutdown_ticks = rig_.frame_rate.count_frames(kMaxShutdownDuration);
  const bool has_started = fence_ || (!has_startup_ && !rig_.surfaces[surface_.value].optional);
  const std::int64_t blank_count = blank_.tick_count - all_blank_count;
  const bool dark = has_started && blank_count > (has_shutdown_ ? max_shutdown_ticks : 0);
  if (dark) {
    if (blank_count > kMaxTakeoverBlankTicks) ++report_.ticks.dark_interval_count;
    report_blank_interval(blank_count);
  }
  auto& tick_count =
      has_started ? report_.ticks.shutdown_tick_count : report_.ticks.startup_tick_count;
  tick_count = std::max(tick_count, dark ? all_blank_count : blank_.tick_count);
  const std::string& name = rig_.surfaces[surface_.value].name;
  if (!fence_ && !is_absent_ && report_.ticks.presented_count > 0) {
    report_.warnings.push_back(name + " was never presented");
  } else if (fence_ && blank_.tick_count > max_shutdown_ticks) {
    report_.warnings.push_back(
        fmt::format("{} was blank for the last {} ticks", name, blank_.tick_count));
  }
  blank_ = {};
  return dark;
}

void SurfaceChecker::check_content(const ClassifiedRecord& classified,
                                   const ExpectedFrame& expected, TickDefects& defects) {
  const FrameRecord& record = classified.record;
  const auto content_hash = expected.content_hashes[surface_.value];
  if (record.show_frame != expected.frame) {
    (record.show_frame < expected.frame ? defects.rewound : defects.skipped) = true;
    add_violation(Check::kWrongShowFrame, expected.frame, classified,
                  fmt::format("has show_frame {}", record.show_frame.value));
    return;
  }
  if (record.cue_sequence != expected.cue_sequence) {
    defects.wrong_content = true;
    add_violation(Check::kWrongCueSequence, expected.frame, classified,
                  fmt::format("has cue_sequence {}; expected {}", record.cue_sequence,
                              expected.cue_sequence));
  }
  if (record.history_hash != expected.history_hash) {
    defects.wrong_content = true;
    add_violation(Check::kWrongHistoryHash, expected.frame, classified,
                  fmt::format("has history_hash {:016x}; expected {:016x}", record.history_hash,
                              expected.history_hash));
  }
  if (record.content_hash != content_hash) {
    defects.wrong_content = true;
    add_violation(Check::kWrongContentHash, expected.frame, classified,
                  fmt::format("has content_hash {:016x}; expected {:016x}", record.content_hash,
                              content_hash));
  }
}

void SurfaceChecker::check_epoch(const ClassifiedRecord& presented, ShowFrame tick) {
  const Epoch epoch = presented.record.epoch;
  if (!is_epoch_of_slot(epoch, rig_.get_slot(presented.player))) {
    add_violation(Check::kWrongEpochParity, tick, presented,
                  fmt::format("was presented with the other slot's epoch {}", epoch.value));
  }
  if (!fence_) return;
  if (epoch < fence_->epoch) {
    add_violation(Check::kEpochDecreased, tick, presented,
                  fmt::format("was presented with epoch {} after epoch {}", epoch.value,
                              fence_->epoch.value));
  } else if (epoch == fence_->epoch && presented.incarnation != fence_->holder) {
    add_violation(Check::kEpochShared, tick, presented,
                  fmt::format("was presented with another process's epoch {}", epoch.value));
  }
}

void SurfaceChecker::check_blank_tick(Records records, const ExpectedFrame& expected,
                                      bool stalled) {
  bool delivered = false;
  bool is_sink_heard = false;
  for (const ClassifiedRecord* classified : records) {
    const FrameRecord& record = classified->record;
    const bool in_time =
        record.show_frame == expected.frame && classified->verdict != Verdict::kLate;
    delivered = delivered || in_time;
    is_sink_heard = is_sink_heard || (in_time && !record.is_sink_silent);
    const bool good = in_time && record.cue_sequence == expected.cue_sequence &&
                      record.history_hash == expected.history_hash && fence_known_ && fence_ &&
                      has_valid_epoch(*classified, rig_.get_slot(classified->player), *fence_);
    if (good || classified->verdict == Verdict::kStandby) {
      add_violation(Check::kGoodRecordNotPresented, expected.frame, *classified,
                    "was good, but its surface was blank");
    }
  }
  // Until the surface is dark, the sink asks both players for the record of each blank tick.
  const bool follows_request = blank_.tick_count > 0 && blank_.tick_count <= kMaxTakeoverBlankTicks;
  if (blank_.tick_count++ == 0) blank_.first_tick = expected.frame;
  if (delivered && follows_request && !is_sink_heard) {
    blank_.delivered_count = 0;
  } else if (delivered && !stalled) {
    ++blank_.delivered_count;
  }
}

/// Classifies the blank interval, usually empty, that `presented` ends.
void SurfaceChecker::check_resumption(const ClassifiedRecord& presented, ShowFrame tick) {
  TickFigures& figures = report_.ticks;
  if ((!fence_ && has_startup_) || (blank_.tick_count > 0 && blank_.first_tick == restart_tick_)) {
    figures.startup_tick_count = std::max(figures.startup_tick_count, blank_.tick_count);
    return;
  }
  if (blank_.tick_count > 0) report_blank_interval(blank_.tick_count);
  const bool takeover = fence_ && fence_known_ &&
                        (has_source_changed_ ? presented.incarnation != fence_->holder
                                             : presented.record.epoch != fence_->epoch);
  const bool slow_takeover = takeover && blank_.delivered_count > kMaxTakeoverBlankTicks &&
                             blank_.tick_count - blank_.delivered_count <= kMaxTakeoverBlankTicks;
  const bool dark = blank_.tick_count > kMaxTakeoverBlankTicks && !slow_takeover;
  if (dark) ++figures.dark_interval_count;
  if (!takeover) return;

  if (slow_takeover) {
    add_violation(
        Check::kSlowTakeover, tick, presented,
        fmt::format(
            "took over after {} blank ticks although records arrived in time; with players of "
            "0.1.0, a standby that cannot receive from the sink leaves the same recording",
            blank_.tick_count));
  }
  ++figures.takeover_count;
  if (!dark) {
    figures.max_takeover_blank_ticks =
        std::max(figures.max_takeover_blank_ticks, blank_.tick_count);
  }
  figures.max_blank_ticks_before_takeover =
      std::max(figures.max_blank_ticks_before_takeover, blank_.tick_count);
  if (figures.takeovers.size() < kMaxListedEvents) {
    figures.takeovers.push_back(
        {surface_, tick, presented.player, presented.record.epoch, blank_.tick_count, dark});
  }
}

void SurfaceChecker::report_blank_interval(std::int64_t tick_count) {
  ++report_.ticks.blank_interval_count;
  auto& intervals = report_.ticks.blank_intervals;
  if (intervals.size() < kMaxListedEvents) {
    intervals.push_back({surface_, blank_.first_tick, tick_count});
  }
}

void SurfaceChecker::add_violation(Check check, ShowFrame tick, const ClassifiedRecord& classified,
                                   const std::string& description) {
  if (view_ == SurfaceView::kDisplay) return;
  report_.add_violation(check, "tick {}: the record of {} {}", tick.value,
                        rig_.get_node_name(classified.player), description);
}

}  // namespace cuelock::verify
