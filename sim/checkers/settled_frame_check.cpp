#include "sim/checkers/settled_frame_check.h"

#include "sim/environment/cluster.h"
#include "wire/operation_codec.h"

namespace cuelock::sim {

void check_settled_frames(const Log& log, const verify::LogInterpreter& interpreter) {
  std::map<LogIndex, ShowFrame> settled_frames{{LogIndex(), ShowFrame()}};
  for (LogIndex index(1); index <= log.get_last_index(); ++index) {
    const auto operation = decode_entry(log.get_entry(index));
    if (const auto* outcome = std::get_if<Outcome>(&operation)) {
      const auto frame = std::max(outcome->settled_frame, settled_frames.rbegin()->second);
      settled_frames[outcome->last_index] = frame;
    }
  }
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const auto settled_frame = std::prev(settled_frames.lower_bound(index))->second;
    if (logged.is_timed() && interpreter.has_run(logged) &&
        logged.stamped.assigned_frame <= settled_frame) {
      throw Violation("entry {} runs at frame {}, but an Outcome without it has settled frame {}",
                      index.value, logged.stamped.assigned_frame.value, settled_frame.value);
    }
  }
}

}  // namespace cuelock::sim
