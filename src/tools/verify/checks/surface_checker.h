#pragma once

#include <optional>
#include <span>
#include <utility>

#include "verify/checks/defect_counter.h"
#include "verify/reference/reference_timeline.h"

namespace cuelock::verify {

/// A display's records are a selection of its sinks', whose own checkers report their violations.
enum class SurfaceView : std::uint8_t { kSink, kDisplay };

/// Follows one surface from tick to tick: its content, its lease and its blank intervals.
class SurfaceChecker {
 public:
  using Records = std::span<const ClassifiedRecord* const>;

  /// `rig` and `report` must outlive the checker.
  SurfaceChecker(const Rig& rig, SurfaceId surface, VerificationReport& report, SurfaceView view)
      : rig_(rig), surface_(surface), report_(report), view_(view) {}

  /// Checks this surface's `records` of one tick, adds to `defects`, and returns the presented
  /// record, or null. `stalled` means that a host stall may have delayed the records.
  const ClassifiedRecord* check_tick(Records records, const ExpectedFrame& expected, bool stalled,
                                     TickDefects& defects);
  /// While it is set, the rig does not have the surface, so a blank tick is no defect. The caller
  /// clears it once the surface has been presented again.
  void set_absent(bool is_absent) { is_absent_ = is_absent; }
  /// Replaces `check_tick` for an output whose content no display could show.
  void check_fence(Records records, ShowFrame tick);
  /// The sink of the next presented record. Two sinks' epochs are unrelated.
  void set_source(NodeId sink) { has_source_changed_ = std::exchange(source_, sink) != sink; }
  /// The sink restarted or ticks are missing, so the fence may have changed unobserved.
  void forget_fence() { fence_known_ = false; }
  /// The rig was running before the first tick, or after the last, so blanks there are defects.
  void omit_startup() { has_startup_ = false; }
  void omit_shutdown() { has_shutdown_ = false; }
  /// A blank interval that starts at `tick` is the start-up of a restarted rig.
  void set_restart_tick(std::optional<ShowFrame> tick) { restart_tick_ = tick; }
  /// Whether the surface has been presented, and is now blank since a tick before `frame`.
  [[nodiscard]] bool is_blank_before(ShowFrame frame) const {
    return fence_ && blank_.tick_count > 0 && blank_.first_tick < frame;
  }
  /// Reports the blank ticks after the last presented frame, and returns whether they are a dark
  /// interval. The recording ends with `all_blank_count` ticks that presented no surface.
  [[nodiscard]] bool finish_recording(std::int64_t all_blank_count);

 private:
  void check_content(const ClassifiedRecord& classified, const ExpectedFrame& expected,
                     TickDefects& defects);
  /// Null if the surface was blank.
  const ClassifiedRecord* find_presented_record(Records records, ShowFrame tick);
  void check_epoch(const ClassifiedRecord& presented, ShowFrame tick);
  void check_blank_tick(Records records, const ExpectedFrame& expected, bool stalled);
  void check_resumption(const ClassifiedRecord& presented, ShowFrame tick);
  void report_blank_interval(std::int64_t tick_count);
  void add_violation(Check check, ShowFrame tick, const ClassifiedRecord& classified,
                     const std::string& description);

  /// The ticks since the last presented frame.
  struct BlankInterval {
    ShowFrame first_tick;
    std::int64_t tick_count = 0;
    /// Those outside host stalls for which a record, good or not, arrived in time, and after the
    /// last proof that the players could not receive.
    std::int64_t delivered_count = 0;
  };

  const Rig& rig_;
  SurfaceId surface_;
  VerificationReport& report_;
  SurfaceView view_;
  NodeId source_;
  bool has_source_changed_ = false;
  /// The epoch and the sender of the last presented record.
  std::optional<Fence> fence_;
  bool fence_known_ = false;
  bool is_absent_ = false;
  bool has_startup_ = true;
  bool has_shutdown_ = true;
  std::optional<ShowFrame> restart_tick_;
  BlankInterval blank_;
};

}  // namespace cuelock::verify
