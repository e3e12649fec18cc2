#include "verify/performances.h"

#include "verify/checks/log_checks.h"

namespace cuelock::verify {

std::vector<RecordedPerformance> list_performances(const ClusterLogs& logs) {
  VerificationReport unused_report;
  LogInterpreter interpreter(select_authoritative_log(logs), unused_report);
  interpreter.release_entries(find_stored_release(logs));
  std::vector<RecordedPerformance> performances(1);
  for (const LogIndex index : interpreter.get_performance_changes()) {
    const LoggedRequest& change = interpreter.get_requests().at(index);
    const ShowFrame frame = change.stamped.assigned_frame;
    if (RecordedPerformance& current = performances.back(); !current.end_index) {
      current.end_index = index;
      current.end_frame = frame;
    }
    const auto& operation =
        std::get<TransportCommand>(change.stamped.request.command).operations[0];
    if (operation.verb == TransportVerb::kStartPerformance) {
      performances.push_back(
          {std::ssize(performances) + 1, operation.performance_name, frame, index});
    }
  }
  return performances;
}

}  // namespace cuelock::verify
