#include "verify/verifier.h"

#include "verify/checks/history_checks.h"
#include "verify/checks/log_checks.h"
#include "verify/performances.h"

namespace cuelock {

Verifier::Verifier(Evidence evidence)
    : evidence_(std::move(evidence)),
      report_{.performances = verify::list_performances(evidence_.logs)},
      interpreter_(verify::select_authoritative_log(evidence_.logs), report_) {}

Result<RecordedPerformance> Verifier::select_performance(std::int64_t number) {
  const auto& performances = report_.performances;
  if (number < 1 || number > std::ssize(performances)) {
    return make_error("performance is {}, but the log has performances 1 to {}", number,
                      performances.size());
  }
  return report_.selected_performance.emplace(performances[number - 1]);
}

void Verifier::begin_sink_run(SinkMarker marker) {
  if (marker == SinkMarker::kPossiblyLost) interpreter_.permit_revocation();
  tick_checker_.begin_sink_run();
}

void Verifier::check_tick(const ClosedTick& tick, std::int64_t dropped_count) {
  tick_checker_.check_tick(tick, dropped_count);
}

VerificationReport Verifier::finish_report() {
  tick_checker_.finish_recording(verify::find_stored_release(evidence_.logs));
  verify::check_log_agreement(evidence_, report_);
  const LogIndex majority_index = verify::find_majority_index(evidence_.logs);
  verify::check_logged_requests(evidence_.rig, interpreter_, majority_index, report_);
  verify::check_history(evidence_.history, interpreter_, majority_index, report_);
  return report_;
}

void Verifier::visit_requests(const RequestObserver& observe_request) const {
  for (const auto& [index, logged] : interpreter_.get_requests()) {
    if (report_.is_selected(index)) observe_request(logged);
  }
}

}  // namespace cuelock
