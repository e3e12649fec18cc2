#include "sim/checkers/queued_go_check.h"

#include "sim/environment/observer.h"

namespace cuelock::sim {

void check_queued_gos(const verify::LogInterpreter& interpreter, FrameRate frame_rate) {
  // By list, the last refused request that would have moved the playhead.
  std::map<std::string, const verify::LoggedRequest*> refused_gos;
  for (const auto& [index, logged] : interpreter.get_requests()) {
    bool follows_refusal = false;
    const auto frame = logged.stamped.received_frame;
    for (const auto& operation : logged.get_operations()) {
      const auto found = refused_gos.find(operation.list);
      if (!uses_list(operation.verb) || found == refused_gos.end()) continue;
      const auto& go = *found->second;
      follows_refusal = true;
      if (!logged.refused && go.refusal_reason != RefusalReason::kEarlierGoRefused &&
          frame >= go.stamped.received_frame && frame < go.stamped.target_frame) {
        throw Violation("{} was queued behind the refused {}, but ran", describe_request(logged),
                        describe_request(go));
      }
    }
    if (logged.refusal_reason == RefusalReason::kEarlierGoRefused &&
        logged.refusal_index == LogIndex()) {
      // The request after the refusal in the log arrived at most one timeout before it.
      const auto next = interpreter.get_requests().upper_bound(logged.stamped.target_index);
      if (!follows_refusal || next == interpreter.get_requests().end() ||
          frame - next->second.stamped.received_frame >
              frame_rate.count_frames(2 * kRequestTimeout))
        throw Violation("{} follows no recently refused GO", describe_request(logged));
    }
    for (const auto& operation : logged.get_operations()) {
      if (logged.refused && operation.playhead) refused_gos[operation.list] = &logged;
    }
  }
}

}  // namespace cuelock::sim
