#include "verify/verifier.h"

#include "verify/history_checks.h"
#include "verify/log_checks.h"
#include "verify/performances.h"
#include "verify/tick_checker.h"

namespace cuelock {

struct Verifier::State {
  explicit State(Evidence initial_evidence) : evidence(std::move(initial_evidence)) {}

  Evidence evidence;
  VerificationReport report{.performances = verify::list_performances(evidence.logs)};
  verify::LogInterpreter interpreter{verify::select_authoritative_log(evidence.logs), report};
  verify::TickChecker tick_checker{evidence, interpreter, report};
};

Verifier::Verifier(Evidence evidence) : state_(std::make_unique<State>(std::move(evidence))) {}

Verifier::~Verifier() = default;

Result<RecordedPerformance> Verifier::select_performance(std::int64_t number) {
  const auto& performances = state_->report.performances;
  if (number < 1 || number > std::ssize(performances)) {
    return make_error("performance is {}, but the log has performances 1 to {}", number,
                      performances.size());
  }
  return state_->report.selected_performance.emplace(performances[number - 1]);
}

void Verifier::begin_sink_run(SinkMarker marker) {
  if (marker == SinkMarker::kPossiblyLost) state_->interpreter.permit_revocation();
  state_->tick_checker.begin_sink_run();
}

void Verifier::check_tick(const ClosedTick& tick, std::int64_t dropped_count) {
  state_->tick_checker.check_tick(tick, dropped_count);
}

VerificationReport Verifier::finish_report() {
  auto& [evidence, report, interpreter, tick_checker] = *state_;
  tick_checker.finish_recording(verify::find_stored_release(evidence.logs));
  verify::check_log_agreement(evidence, report);
  const LogIndex majority_index = verify::find_majority_index(evidence.logs);
  verify::check_logged_requests(evidence.rig, interpreter, majority_index, report);
  verify::check_history(evidence.history, interpreter, majority_index, report);
  return report;
}

void Verifier::visit_requests(const RequestObserver& observe_request) const {
  for (const auto& [index, logged] : state_->interpreter.get_requests()) {
    if (state_->report.is_selected(index)) observe_request(logged);
  }
}

}  // namespace cuelock
