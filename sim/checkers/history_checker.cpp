#include "sim/checkers/history_checker.h"

#include "base/hash.h"
#include "verify/checks/log_checks.h"

namespace cuelock::sim {
namespace {

ClusterLogs collect_logs(const Cluster& cluster) {
  const auto get_log = [&](NodeId node) {
    return cluster.get_host(node).get_disk().get_synced_log().log;
  };
  ClusterLogs logs;
  for (const auto sink : cluster.get_rig().list_sinks()) logs.sinks.push_back(get_log(sink));
  for (const auto voter : cluster.get_voters()) logs.voters.push_back(get_log(voter));
  return logs;
}

VerifierInput collect_evidence(const Cluster& cluster) {
  VerifierInput evidence{
      .rig = cluster.get_rig(),
      .logs = collect_logs(cluster),
      .get_media_digest =
          [](MediaPosition position) { return hash_bytes(get_media_bytes(position)); },
      .history = {.complete = true},
      .read_media_frame = get_media_bytes};
  for (const auto& attempt : cluster.get_attempts()) {
    const LocalTime sent_at(attempt.sent_at.time_since_epoch());
    const LocalTime replied_at(attempt.replied_at.time_since_epoch());
    evidence.history.attempts.push_back(
        {attempt.request, attempt.voter, sent_at, sent_at, replied_at, attempt.reply});
  }
  return evidence;
}

}  // namespace

ReleasedLog::ReleasedLog(const Cluster& cluster)
    : evidence{cluster.get_rig(), collect_logs(cluster)},
      interpreter(verify::select_authoritative_log(evidence.logs), report) {
  interpreter.release_entries(verify::find_stored_release(evidence.logs));
  for (const auto sink : cluster.get_sinks()) {
    const auto& host = cluster.get_host(sink);
    if (host.is_running()) interpreter.release_entries(host.get_status().release_index);
  }
}

HistoryChecker::HistoryChecker(const Cluster& finished_cluster)
    : has_sink_pairs_(finished_cluster.get_rig().has_sink_pairs()),
      verifier_(collect_evidence(finished_cluster)) {}

void HistoryChecker::observe_sink_start(NodeId /*sink*/, bool has_marker) {
  if (has_sink_pairs_) return;
  verifier_.begin_sink_run(has_marker ? SinkMarker::kKept : SinkMarker::kPossiblyLost);
}

VerificationReport HistoryChecker::finish_report() {
  auto report = verifier_.finish_report();
  // The verifier cannot know whether the standby was connected. TakeoverChecker does.
  report.violations.erase(Check::kSlowTakeover);
  if (report.violations.empty()) return report;
  const auto& [check, violations] = *report.violations.begin();
  throw Violation("P{}: {}: {}", get_promise_number(check), get_check_name(check),
                  violations.examples.front());
}

VerificationReport TickBuffer::check_history(const Cluster& finished_cluster) const {
  HistoryChecker checker(finished_cluster);
  for (const auto& [has_marker, ticks] : sink_runs_) {
    checker.observe_sink_start(finished_cluster.get_sinks().front(), has_marker);
    for (const auto& tick : ticks) checker.observe_tick(tick);
  }
  for (const auto& displayed : displayed_ticks_) checker.observe_displayed_tick(displayed);
  return checker.finish_report();
}

}  // namespace cuelock::sim
