#include "voter/panic_monitor.h"

#include "model/broadcast_id.h"
#include "sequencer/panic_order.h"
#include "voter/level_coalescer.h"

namespace cuelock {
namespace {

constexpr Duration kPanicTimeout = 100ms;
constexpr Duration kCatchUpTimeout = 500ms;

}  // namespace

void PanicMonitor::submit_request(AttemptId attempt, EncodedRequest request, Arrival arrival) {
  const bool is_stale_panic =
      request.is_panic && context_.now - arrival.get_earliest() > kPanicTimeout;
  const bool is_superseded =
      arrival.is_order_unknown || (!request.is_panic && precedes_last_panic(arrival) &&
                                   is_ended_by_panic(request.to_request()));
  if (request.is_panic) {
    if (arrival.latest >= last_panic_.arrival.latest) last_panic_ = {arrival, is_stale_panic};
    pending_mutes_[attempt] = {(is_stale_panic ? context_.now : arrival.latest) + kPanicTimeout,
                               arrival, request.id_hash,
                               is_shared_id(request.to_request().request_id)};
  }
  HeldRequest held{attempt, std::move(request), arrival, is_stale_panic, is_superseded};
  if (held_requests_.empty()) {
    if (!is_stale_panic) return forward_request(std::move(held));
    release_deadline_ = context_.now + kCatchUpTimeout;
  }
  held_requests_.push_back(std::move(held));
}

bool PanicMonitor::precedes_last_panic(Arrival arrival) const {
  const auto& [panic, is_stale] = last_panic_;
  // After a stall, an unknown order between two streams must not let a cue play past the panic.
  return arrival.latest < panic.get_earliest() ||
         (is_stale && arrival.stream_id != panic.stream_id &&
          arrival.get_earliest() < panic.latest);
}

void PanicMonitor::release_requests(bool is_log_current, LogIndex release_index) {
  if (held_requests_.empty() || (!is_log_current && !context_.check_deadline(release_deadline_)))
    return;
  for (auto& held : std::exchange(held_requests_, {})) {
    if (!held.is_stale_panic) {
      forward_request(std::move(held));
    } else if (is_log_current) {
      handle_stale_panic(std::move(held), release_index);
    } else {
      replies_.push_back({held.attempt, make_command_reply(RefusalReason::kNoQuorum)});
    }
  }
}

void PanicMonitor::forward_request(HeldRequest held) {
  auto arrival = held.arrival.latest;
  if (held.request.is_panic) {
    unanswered_panics_.insert(held.attempt);
  } else if (held.attempt != LevelCoalescer::kAttempt) {
    ++unanswered_count_;
    // The gateway answers a request that has timed out from the log, and does not forward it.
    if (held.arrival.is_expired(context_.now)) arrival = context_.now - kRequestTimeout;
  }
  gateway_.submit_request(held.attempt, std::move(held.request), arrival,
                          clock_.get_frame_at(arrival), held.arrival, held.is_superseded);
}

void PanicMonitor::handle_stale_panic(HeldRequest held, LogIndex release_index) {
  const auto& state = state_machine_.get_state();
  const auto mute = command_client_.get_mute_write();
  const auto has_resumed_after = [&](LocalTime time) {
    const auto version = command_client_.find_version(time);
    return version &&
           (clock_.get_frame_at(time) < get_last_playback_frame(release_index) ||
            (!mute.is_set() && mute.writer != context_.id && version->precedes(mute.version)));
  };
  const bool is_order_unknown = has_resumed_after(held.arrival.get_earliest());
  // Another panic replaces this one only if it is certainly not earlier, and the requests that
  // preceded this one cannot be logged after it.
  const auto last_frame = clock_.get_frame_at(held.arrival.latest);
  const bool has_other_panic = last_frame && state.last_panic_frame >= last_frame &&
                               unanswered_count_ == 0 && last_success_time_ < held.arrival.latest;
  const auto* record = state_machine_.find_record(held.request.id_hash, state.get_request_scope());
  const bool has_run = record != nullptr && record->fingerprint == held.request.fingerprint &&
                       record->get_reply().status == ReplyStatus::kAcknowledged;
  // The leader would not recognise this copy, because a stale panic gets the present frame. The
  // clock of the original's voter can be a frame behind.
  const bool is_broadcast_copy =
      last_frame && state.stamped_panic.first + 1 >= *last_frame &&
      !state.broadcast_filter.list_originals({held.request.to_request(), *last_frame}).empty();
  if (has_run || is_broadcast_copy || has_resumed_after(held.arrival.latest) ||
      (has_other_panic && !is_order_unknown)) {
    context_.record_event("stale_panic_superseded");
    pending_mutes_.erase(held.attempt);
    replies_.push_back({held.attempt, make_command_reply(RefusalReason::kSuperseded)});
    return;
  }
  context_.record_event("stale_panic_executed");
  if (is_order_unknown) {
    context_.record_event("stale_panic_order_unknown");
    command_client_.submit_panic_mute(MuteState::kOrderUnknown, held.arrival, {});
  }
  unanswered_panics_.insert(held.attempt);
  gateway_.submit_request(held.attempt, std::move(held.request),
                          release_deadline_ - kCatchUpTimeout, clock_.get_frame_at(context_.now));
}

void PanicMonitor::observe_answer(const AttemptReply& answer) {
  if (unanswered_panics_.erase(answer.attempt) == 0 && answer.attempt != LevelCoalescer::kAttempt) {
    --unanswered_count_;
    if (answer.reply.assigned_frame > ShowFrame()) last_success_time_ = context_.now;
  }
  const auto panic = pending_mutes_.find(answer.attempt);
  if (panic == pending_mutes_.end()) return;
  // The voter that received the original of a duplicate monitors that.
  if (answer.reply.status == ReplyStatus::kAcknowledged ||
      answer.reply.reason == RefusalReason::kDuplicateGo ||
      answer.reply.reason == RefusalReason::kBroadcastCopy) {
    pending_mutes_.erase(panic);
  } else if (!panic->second.is_shared) {
    panic->second.deadline = std::min(panic->second.deadline, context_.now);
  }
}

void PanicMonitor::mute_overdue_panics() {
  if (pending_mutes_.empty()) return;
  std::erase_if(first_mutes_, [&](const auto& entry) {
    return context_.now - entry.second.mute_time > kRetryWindow;
  });
  MuteTimes latest;
  bool are_all_shared = true;
  std::erase_if(pending_mutes_, [&](const auto& entry) {
    const auto& [deadline, arrival, id_hash, is_shared] = entry.second;
    if (!context_.check_deadline(deadline)) return false;
    are_all_shared &= is_shared;
    const MuteTimes times{std::min(deadline, arrival.date_from_issue().latest + kPanicTimeout),
                          arrival.latest};
    const auto& first = first_mutes_.try_emplace(id_hash, times).first->second;
    latest = {std::max(latest.mute_time, first.mute_time),
              std::max(latest.panic_time, first.panic_time)};
    return true;
  });
  if (latest.mute_time == kDistantPast) return;
  context_.record_event("panic_muted");
  command_client_.submit_panic_mute(MuteState::kRequested, {latest.mute_time}, latest.panic_time,
                                    are_all_shared);
}

SinkCommandClient::MuteDecision PanicMonitor::decide_late_mute(
    LocalTime panic_time, std::optional<LogIndex> release_index, LogIndex commit_index) const {
  using enum SinkCommandClient::MuteDecision;
  const auto frame = clock_.get_frame_at(panic_time);
  if (!frame) return kWait;
  const auto& state = state_machine_.get_state();
  const auto index = release_index.value_or(commit_index);
  const bool has_later_panic =
      state.last_panic_frame >= frame ||
      std::ranges::any_of(state.undecided, [&](const UndecidedRequest& undecided) {
        return undecided.index <= index && undecided.affects_schedule &&
               undecided.record->received_frame >= *frame &&
               has_verb(state_machine_.read_request(undecided).request, is_panic);
      });
  if (has_later_panic || get_last_playback_frame(index) > *frame)
    return release_index ? kWithdraw : kWait;
  return release_index ? kSend : kSendConditionally;
}

ShowFrame PanicMonitor::get_last_playback_frame(LogIndex release_index) const {
  const auto& state = state_machine_.get_state();
  auto frame = state.last_playback_frame;
  // A log that was fetched from the sink lacks the Outcome of its last entries.
  for (const auto& undecided : state.undecided) {
    if (undecided.index <= release_index) frame = std::max(frame, undecided.playback_frame);
  }
  return std::max(frame, state_machine_.get_played_go_frame(clock_.get_frame_at(context_.now)));
}

}  // namespace cuelock
