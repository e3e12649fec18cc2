#include "report/performance_pages.h"

#include "api/staged_media.h"
#include "report/page.h"
#include "runtime/frame_log_directory.h"
#include "verify/cluster_files.h"
#include "verify/evidence_files.h"
#include "verify/log_checks.h"
#include "verify/recording.h"

namespace cuelock {
namespace {

Result<report::CueLabels> read_cue_labels(const ClusterConfig& config) {
  DamageList damage;  // The verifier reports it.
  return read_cluster_logs(config, damage).map([](const ClusterLogs& logs) {
    return report::CueLabels(verify::select_authoritative_log(logs));
  });
}

Result<std::optional<PerformancePage>> render_performance_page(
    const ClusterConfig& config, const RecordedPerformance& performance,
    const report::CueLabels& labels) {
  report::PerformanceSummary summary{performance};
  const auto verification = verify_recording(
      config, {.observe_tick = [&](const ClosedTick& tick) { summary.add_tick(tick); },
               .observe_request =
                   [&](const auto& logged) { summary.add_request(logged, config.rig.lead_frames); },
               .performance = performance.number});
  if (!verification) return tl::unexpected(verification.error());
  const bool rotated =
      read_last_rotated_part(config.get_node(config.rig.get_sink()).data_directory).has_value();
  if (rotated && !summary.first_tick) return std::nullopt;

  if (const auto path = config.directory / kHistoryFileName; std::filesystem::exists(path)) {
    const auto history = read_history_file(path, load_name_index(config));
    if (!history) return tl::unexpected(history.error());
    for (const ClientAttempt& attempt : history->attempts) summary.add_attempt(attempt);
  }
  return PerformancePage{.performance = performance,
                         .passed = verification->has_passed(),
                         .partial = rotated && summary.first_tick > performance.start_frame,
                         .html = render_page(summary, *verification, labels, config.rig)};
}

}  // namespace

Result<std::vector<PerformancePage>> render_performance_pages(const ClusterConfig& config,
                                                              std::optional<std::int64_t> number) {
  const auto performances = list_recorded_performances(config);
  if (!performances) return tl::unexpected(performances.error());
  const auto labels = read_cue_labels(config);
  if (!labels) return tl::unexpected(labels.error());

  std::vector<PerformancePage> pages;
  for (const RecordedPerformance& performance : *performances) {
    if (number && performance.number != *number) continue;
    auto page = render_performance_page(config, performance, *labels);
    if (!page) return tl::unexpected(page.error());
    if (auto& rendered = *page) pages.push_back(std::move(*rendered));
  }
  if (number && pages.empty()) {
    return make_error("{} has no recording of performance {}; its performances are 1 to {}",
                      config.directory.string(), *number, performances->size());
  }
  return pages;
}

}  // namespace cuelock
