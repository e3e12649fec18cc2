#include "cuelist/transport_state.h"

namespace cuelock {

void TransportState::apply_operation(const ResolvedOperation& operation, ShowFrame frame) {
  using enum TransportVerb;
  const auto verb = operation.verb;
  if (operation.playhead) lists[operation.list].playhead = *operation.playhead;
  if (operation.anchor) lists[operation.list].anchor = operation.anchor;
  if (verb == kPause || verb == kResume || verb == kStop || verb == kPanic) paused = verb == kPause;
  if (verb == kArmChase || verb == kDisarmChase || verb == kPanic) chase_armed = verb == kArmChase;
  if (verb == kStartPerformance)
    performance = {performance.number + 1, operation.performance_name, true, frame};
  if (verb == kEndPerformance) performance.running = false;
  for (auto& [name, list] : lists) {
    if (verb == kStartPerformance) list.playhead = {};
    if (auto& anchor = list.anchor; anchor && (paused || !chase_armed))
      anchor->type = AnchorType::kStop;
  }
}

const ListState& TransportState::get_list(const std::string& name) const {
  static const ListState kInitialState;
  const auto found = lists.find(name);
  return found == lists.end() ? kInitialState : found->second;
}

}  // namespace cuelock
