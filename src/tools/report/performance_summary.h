#pragma once

#include <map>
#include <vector>

#include "report/show_events.h"
#include "report/time_series.h"
#include "verify/evidence.h"
#include "verify/log_interpreter.h"

namespace cuelock::report {

/// Above the 2,500 cues of an arena show.
inline constexpr std::size_t kMaxRowCount = 3000;

struct RequestTable {
  std::int64_t total_count = 0;
  std::vector<verify::LoggedRequest> rows;  ///< The first kMaxRowCount.

  void add_row(const verify::LoggedRequest& logged);
};

/// What a page shows besides the verifier's report. Its size is bounded for any performance.
struct PerformanceSummary {
  RecordedPerformance performance;
  /// The last frame with a tick or a request.
  ShowFrame last_frame = performance.start_frame;

  /// In frames. A scheduled cue counts as the lead plus its deferral.
  TimeSeries cue_latency{performance.start_frame};
  /// In milliseconds.
  TimeSeries acknowledgement_latency{performance.start_frame};
  TimeSeries tick_lateness{performance.start_frame};

  RequestTable deferrals;
  RequestTable refusals;
  RequestTable unconfirmed_requests;
  /// Those that operators sent and that ran.
  RequestTable transport_commands;
  std::map<RefusalReason, std::int64_t> refusal_counts;
  std::int64_t muted_tick_count = 0;
  ShowEventCollector events;
  /// ClusterLogs::clock_bounds.
  std::vector<ClockBound> clock_bounds;

  void add_tick(const ClosedTick& tick);
  void add_request(const verify::LoggedRequest& logged, std::int64_t lead_frames);
  /// Ignores the attempts of other performances.
  void add_attempt(const ClientAttempt& attempt);
};

}  // namespace cuelock::report
