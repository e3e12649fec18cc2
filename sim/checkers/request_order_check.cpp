#include "sim/checkers/request_order_check.h"

#include <map>

namespace cuelock::sim {

void check_request_order(const Cluster& cluster) {
  std::map<std::string_view, std::vector<GlobalTime>> send_times;
  for (const auto& attempt : cluster.get_attempts())
    send_times[attempt.request.request_id].push_back(attempt.sent_at);

  std::map<std::pair<NodeId, std::string_view>, const Attempt*> last_attempts;
  for (const auto& attempt : cluster.get_attempts()) {
    const auto& times = send_times[attempt.request.request_id];
    if (!attempt.reply || attempt.reply->status != ReplyStatus::kAcknowledged ||
        std::holds_alternative<MediaSwitch>(attempt.request.command) ||
        (times.size() > 1 && times[1] <= attempt.replied_at)) {
      continue;
    }
    const auto* previous =
        std::exchange(last_attempts[{attempt.voter, attempt.request.console}], &attempt);
    if (previous != nullptr && previous->reply->log_index > attempt.reply->log_index) {
      throw Violation("request {} overtook request {} on voter-{}", attempt.request.request_id,
                      previous->request.request_id, attempt.voter.value);
    }
  }
}

}  // namespace cuelock::sim
