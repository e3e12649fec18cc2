#include "sequencer/panic_order.h"

#include <algorithm>

namespace cuelock {
namespace {

/// A panic that reaches the leader within this time always runs.
constexpr Duration kMaxPanicDelay = 100ms;

/// Whether the log has a panic after the head of the backlog that `source` has waited in.
bool is_backlog_passed(const ForwardedRequests& source, const StampInputs& inputs) {
  if (!source.backlog_head) return false;
  const auto& head = *source.backlog_head;
  const auto panic_index = inputs.state_machine.get_state().stamped_panic_index;
  if (head.known_panic_index && *head.known_panic_index < panic_index) return true;
  const auto* record =
      inputs.state_machine.find_record({head.low_word, head.high_word}, source.scope);
  // An older record belongs to a request that the console has retried at the start of a new array.
  return record != nullptr && record->log_index < panic_index &&
         head.received_frame - record->received_frame <
             inputs.rig.frame_rate.count_frames(kRequestTimeout);
}

}  // namespace

bool is_ended_by_panic(const Request& request) {
  const auto has_effect = [&](const std::vector<Action>& actions) {
    return (!actions.empty() && !request.is_immediate()) ||
           std::ranges::count(actions, ActionType::kPlay, &Action::type) > 0;
  };
  if (const auto* cue = std::get_if<Cue>(&request.command)) return has_effect(cue->actions);
  const auto* command = std::get_if<TransportCommand>(&request.command);
  return command != nullptr && !has_verb(request, is_panic) &&
         std::ranges::any_of(command->operations, [&](const TransportOperation& operation) {
           return fires_cue(operation.verb) || operation.verb == TransportVerb::kArmChase ||
                  operation.verb == TransportVerb::kStartPerformance ||
                  has_effect(operation.actions);
         });
}

RefusalReason check_panic_order(const StampedRequest& stamped, const ForwardedRequests& source,
                                const StampInputs& inputs) {
  const auto& state_machine = inputs.state_machine.get_state();
  // The clocks of two voters can be on different sides of a frame boundary.
  const auto latest_frame = stamped.received_frame + 1;
  const auto& frame_rate = inputs.rig.frame_rate;
  if (latest_frame < frame_rate.get_frame_at(inputs.now - kMaxPanicDelay) &&
      has_verb(stamped.request, is_panic) &&
      latest_frame <
          std::max(state_machine.last_playback_frame,
                   inputs.state_machine.get_played_go_frame(frame_rate.get_frame_at(inputs.now))))
    return RefusalReason::kPanicSuperseded;
  const auto [panic_frame, forward_id] = state_machine.stamped_panic;
  // One voter's order stands, because a stalled panic gets a later frame than the GO behind it.
  const bool follows_on_same_voter =
      forward_id - source.sender.value <= static_cast<std::uint64_t>(source.last_sequence);
  const bool precedes_panic =
      (latest_frame < panic_frame && !follows_on_same_voter) || is_backlog_passed(source, inputs);
  return precedes_panic && is_ended_by_panic(stamped.request) ? RefusalReason::kCancelledByPanic
                                                              : RefusalReason::kNone;
}

}  // namespace cuelock
