#pragma once

#include <optional>
#include <vector>

#include "verify/log_interpreter.h"

namespace cuelock::verify {

/// What the audience saw on one tick.
struct StageState {
  ShowFrame tick;
  /// No surface had a frame on time.
  bool is_blank = false;
  /// A measured host stall explains `is_blank`.
  bool is_stalled = false;
  bool is_muted_by_restart = false;
};

/// Joins the consecutive ticks and sink outages in which the stage had no picture.
class BlackoutTracker {
 public:
  /// The arguments must outlive the tracker.
  BlackoutTracker(FrameRate frame_rate, const LogInterpreter& interpreter,
                  VerificationReport& report)
      : period_(frame_rate.get_period()), interpreter_(interpreter), report_(report) {}

  /// Call it before the first tick of a restarted sink.
  void add_outage(ShowFrame first_tick, Duration duration);
  void add_tick(const StageState& state);
  /// Fills `report.blackouts`. Requires that the interpreter has applied the whole log.
  void finish_recording();

 private:
  struct Interval {
    Blackout blackout;
    const RecordedPerformance* performance = nullptr;
    Duration stalled_duration{};
    bool has_restart = false;
  };

  /// Null before the first picture of the performance, and between performances.
  Interval* open_interval(ShowFrame tick);
  void close_interval(Duration min_duration);
  [[nodiscard]] bool is_planned(const Interval& interval) const;

  Duration period_;
  const LogInterpreter& interpreter_;
  VerificationReport& report_;
  /// The performance of the last tick that had a picture.
  const RecordedPerformance* performance_ = nullptr;
  std::optional<Interval> interval_;
  std::vector<Interval> closed_intervals_;
};

}  // namespace cuelock::verify
