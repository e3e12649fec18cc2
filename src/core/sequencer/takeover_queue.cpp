#include "sequencer/takeover_queue.h"

#include "sequencer/panic_order.h"

namespace cuelock {
namespace {

/// Per console. Each new log entry is compared with all of them.
constexpr std::size_t kMaxTakeoverQueueSize = 256;

}  // namespace

bool TakeoverQueue::has_request(const Request& request) const {
  const auto entry = queues_.find(request.console);
  return entry != queues_.end() && std::ranges::any_of(entry->second, [&](const auto& held) {
           return held.request.request_id == request.request_id;
         });
}

void TakeoverQueue::add_request(Request request, ForwardedRequests source,
                                const StampInputs& inputs) {
  if (has_request(request)) return;
  const auto entry = queues_.try_emplace(request.console).first;
  auto& queue = entry->second;
  context_.record_event("console_request_held");
  const bool may_wait = !has_verb(request, is_panic) && queue.size() < kMaxTakeoverQueueSize;
  source.payloads.clear();
  queue.push_back({std::move(request), std::move(source)});
  next_check_frame_ = {};
  if (may_wait) return;
  append_requests(queue, false, inputs);
  queues_.erase(entry);
}

void TakeoverQueue::poll(const StampInputs& inputs) {
  const auto& frame_rate = inputs.rig.frame_rate;
  const auto index = inputs.state_machine.get_position().index;
  if (std::exchange(checked_index_, index) != index ||
      frame_rate.get_frame_at(inputs.now) >= next_check_frame_) {
    next_check_frame_ = frame_rate.get_frame_at(inputs.now + kCopyWindow);
    for (auto& [console, queue] : queues_) append_requests(queue, true, inputs);
    std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  }
  context_.wake_at(context_.now + (frame_rate.get_frame_start(next_check_frame_) - inputs.now));
}

void TakeoverQueue::append_requests(Queue& queue, bool may_wait, const StampInputs& inputs) {
  const auto& frame_rate = inputs.rig.frame_rate;
  const auto frame = frame_rate.get_frame_at(inputs.now);
  const auto window = frame_rate.count_frames(kCopyWindow);
  // Its voter has answered it, or the log has its id by now.
  std::erase_if(queue, [&](const HeldRequest& held) {
    return frame - held.source.received_frame > frame_rate.count_frames(kRequestTimeout) ||
           inputs.state_machine.find_record(hash_bytes_wide(held.request.request_id),
                                            held.source.scope) != nullptr;
  });
  const auto is_later_copy = [&](const HeldRequest& held) {
    if (held.source.received_frame < queue.front().source.received_frame) return false;
    const auto rejection = find_console_rejection(held.request, held.source, inputs);
    return rejection && rejection->reason == RefusalReason::kDuplicateGo;
  };
  const auto can_take_over = [&](const HeldRequest& held) {
    return std::holds_alternative<TransportCommand>(held.request.command) &&
           !find_console_rejection(held.request, held.source, inputs);
  };
  const auto precedes_stop = [&](const HeldRequest& held) {
    return held.source.received_frame <
               inputs.state_machine.get_state().console_filter.get_stop_frame() &&
           (is_ended_by_panic(held.request) || starts_playback(held.request));
  };
  // The number of requests at the front that precede a copy.
  std::ptrdiff_t passed_count = 0;
  for (; !queue.empty(); queue.pop_front(), --passed_count) {
    auto& [request, source] = queue.front();
    // A request before the copy may have used up its match.
    if (passed_count > 0 && !is_later_copy(queue[passed_count])) passed_count = 0;
    const auto rejection = find_console_rejection(request, source, inputs);
    bool may_take_over = false;
    if (rejection && rejection->reason == RefusalReason::kConsoleNotFollowed) {
      const auto takeover_frame = rejection->uncopied_frame + window + 1;
      // A takeover releases the whole queue, so none of it may undo a Stop.
      may_take_over = passed_count <= 0 && (may_wait || frame >= takeover_frame) &&
                      rejection->uncopied_frame <= source.received_frame + window &&
                      std::ranges::none_of(queue, precedes_stop);
      if (may_take_over) {
        // Only the first copy is certain, because a later request may match the same original.
        const auto copy = std::ranges::find_if(queue, is_later_copy);
        passed_count = copy == queue.end() ? 0 : copy - queue.begin();
        may_take_over = passed_count == 0;
      }
      if (may_take_over && frame < takeover_frame &&
          !(rejection->is_fade && std::ranges::any_of(queue, can_take_over))) {
        next_check_frame_ = std::min(next_check_frame_, takeover_frame);
        return;
      }
    }
    append_(stamp_request(std::move(request), source, inputs, may_take_over));
  }
}

}  // namespace cuelock
