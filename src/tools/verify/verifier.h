#pragma once

#include <deque>

#include "model/frame_record.h"
#include "verify/checks/request_reuse_checks.h"
#include "verify/checks/tick_checker.h"
#include "verify/evidence.h"
#include "verify/log_interpreter.h"

namespace cuelock {

/// A sink that starts without its marker may have lost its latest releases; see "Limits of
/// agreement" in docs/reference/promises.md.
enum class SinkMarker : std::uint8_t { kKept, kPossiblyLost };

using RequestObserver = std::function<void(const verify::LoggedRequest&)>;

/// Checks a finished show against P1 to P6. It shares no code with the timeline or the sequencer.
/// Its memory grows with the log and the history, not with the number of ticks.
class Verifier {
 public:
  explicit Verifier(VerifierInput evidence);
  Verifier(const Verifier&) = delete;
  Verifier& operator=(const Verifier&) = delete;

  /// Limits the report to one performance. Call it before the first tick.
  [[nodiscard]] Result<RecordedPerformance> select_performance(std::int64_t number);
  /// The same for the part of the last performance between the starts and ends of `range`.
  const RecordedPerformance& select_range(RecordedPerformance range);
  /// Call it for every start of the sink, even one that closed no tick.
  void begin_sink_run(SinkMarker marker = SinkMarker::kPossiblyLost);
  /// The recorder dropped the `dropped_count` ticks before `tick`.
  void check_tick(const ClosedTick& tick, std::int64_t dropped_count = 0);
  /// Replaces the two functions above in a rig with sink pairs.
  void check_displayed_tick(DisplayedTick displayed);
  /// The recording goes on after the last tick that was checked, and the sink may have restarted.
  void omit_later_ticks();
  /// Call it once, after the last tick.
  [[nodiscard]] VerificationReport finish_report();
  /// Visits the requests that the report covers, in log order. Call it after `finish_report`.
  void visit_requests(const RequestObserver& observe_request) const;

 private:
  /// A pair that lost its last member may go on presenting an old release. That counts as blank.
  void blank_abandoned_pairs(DisplayedTick& displayed);
  void track_tick(const ClosedTick& tick);
  void track_sink_clock(const ClosedTick& tick);
  void report_missing_frame_logs();
  void report_empty_recording();

  const VerifierInput evidence_;
  VerificationReport report_;
  /// These also cover the ticks outside the selected performance.
  std::set<ShowFrame> sink_run_starts_;
  bool is_new_sink_run_ = true;
  ShowFrame last_tick_;
  ShowFrame first_omitted_tick_{INT64_MAX};
  LocalTime last_tick_time_;
  std::vector<verify::SinkClock> sink_clocks_;
  /// By pair: its epoch in the last effective round in which it had no member.
  std::map<std::size_t, SinkEpoch> abandoned_epochs_;
  /// The later rounds in which a pair has no member.
  std::deque<std::pair<LogIndex, Reschedule>> abandoning_rounds_;
  verify::LogInterpreter interpreter_;
  verify::TickChecker tick_checker_{evidence_, interpreter_, report_};
};

}  // namespace cuelock
