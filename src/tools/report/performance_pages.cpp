#include "report/performance_pages.h"

#include <deque>

#include "config/collection_file.h"
#include "report/page.h"
#include "verify/checks/log_checks.h"
#include "verify/performances.h"
#include "verify/recording/cluster_files.h"
#include "verify/recording/recording.h"

namespace cuelock {

Result<std::vector<PerformancePage>> render_performance_pages(const ClusterConfig& config,
                                                              std::optional<std::int64_t> number) {
  if (const auto result = require_frame_logs(config); !result)
    return tl::unexpected(result.error());
  const auto collection = read_collection_file(config.directory);
  if (!collection) return tl::unexpected(collection.error());
  if (!number) number = collection->performance;
  DamageList damage;  // The verifier reports it.
  auto logs = read_cluster_logs(config, damage);
  if (!logs) return tl::unexpected(logs.error());
  const auto performances = verify::list_performances(*logs);
  const report::CueLabels labels(verify::select_authoritative_log(*logs));
  std::deque<report::PerformanceSummary> summaries;
  for (const RecordedPerformance& performance : performances) {
    if (number && performance.number != *number) continue;
    summaries.push_back({.performance = performance, .clock_bounds = logs->clock_bounds});
    summaries.back().events.read_log(verify::select_authoritative_log(*logs), performance,
                                     config.rig);
  }
  *logs = {};  // The verifier reads its own copy.

  std::vector<PerformancePage> pages;
  for (; !summaries.empty(); summaries.pop_front()) {
    report::PerformanceSummary& summary = summaries.front();
    const RecordedPerformance& performance = summary.performance;
    const auto verification =
        verify_recording(config, {.observe_tick =
                                      [&](const ClosedTick& tick) {
                                        summary.add_tick(tick);
                                        summary.events.add_tick(tick, config.rig);
                                      },
                                  .observe_request =
                                      [&](const verify::LoggedRequest& logged) {
                                        summary.events.add_request(logged, config.rig);
                                        // The rig's lead_frames may have changed since the
                                        // performance.
                                        const auto& stamped = logged.stamped;
                                        summary.add_request(logged, stamped.request.is_immediate()
                                                                        ? stamped.requested_frame -
                                                                              stamped.received_frame
                                                                        : config.rig.lead_frames);
                                      },
                                  .performance = performance.number});
    if (!verification) return tl::unexpected(verification.error());
    if (verification->lacks_earlier_frame_logs && verification->ticks.tick_count == 0) continue;

    const auto history = read_recorded_history(config);
    if (!history) return tl::unexpected(history.error());
    for (const ClientAttempt& attempt : history->attempts) summary.add_attempt(attempt);
    pages.push_back(
        {performance, *verification, render_page(summary, *verification, labels, config.rig)});
  }
  if (number && pages.empty()) {
    return make_error("{} has no recording of performance {}; its performances are 1 to {}",
                      config.directory.string(), *number, performances.size());
  }
  return pages;
}

}  // namespace cuelock
