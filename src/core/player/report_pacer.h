#pragma once

#include <span>

#include "base/token_bucket.h"
#include "clock/clock_estimator.h"
#include "model/node.h"
#include "timeline/request_queue.h"

namespace cuelock {

/// Decides when a player reports its holds between two records. At a low cue rate that is at once.
/// At a high rate it is once per tick, at the hold deadline, so the sink's load does not grow.
/// A player that the sinks feed answers each push.
class ReportPacer {
 public:
  explicit ReportPacer(NodeContext& context);

  /// `requests` are the unreleased ones, of which those after `reported` are news to the sink.
  /// Unless the log is `fully_held`, only the deadline causes a report.
  [[nodiscard]] bool is_report_due(std::span<const TimedRequest> requests, LogIndex reported,
                                   bool fully_held, const ClockEstimator& clock);
  [[nodiscard]] bool awaits_hold(ReportRequest request) const;
  void observe_report();
  void set_holds_deferred(bool is_deferred) { defers_holds_ = is_deferred; }

 private:
  NodeContext& context_;
  TokenBucket limiter_;
  LocalTime report_time_ = kDistantPast;
  bool defers_holds_ = false;
};

}  // namespace cuelock
