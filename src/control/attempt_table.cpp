#include "control/attempt_table.h"

#include "base/invariant.h"
#include "system/clock.h"

namespace cuelock {
namespace {

void count_reply(const Reply& reply, Duration latency, ReplyCounters& counters) {
  ++counters.status_counts.at(static_cast<std::size_t>(reply.status));
  if (reply.status == ReplyStatus::kAcknowledged && reply.assigned_frame > reply.requested_frame) {
    ++counters.deferred_count;
  }
  const auto& bounds = ReplyCounters::kLatencyBounds;
  ++counters.latency_counts.at(std::ranges::lower_bound(bounds, latency) - bounds.begin());
  counters.latency_sum += latency;
}

}  // namespace

void AttemptTable::add_request(std::uint64_t sender_id, Request&& request, LocalTime arrival,
                               ReplyHandler on_reply, ControlInput& input) {
  // A panic must not wait, and the requests that it passes must not run after it.
  const bool is_panic =
      has_verb(request, [](TransportVerb verb) { return verb == TransportVerb::kPanic; });
  if (is_panic) {
    refuse_waiting_attempts();
  } else if (attempts_.size() >= kMaxPendingReplyCount) {
    overloaded_handlers_.push_back(std::move(on_reply));
    return;
  }
  auto& [admitted_count, waiting_attempts] = senders_[sender_id];
  if (admitted_count + waiting_attempts.size() >= kMaxPendingCountPerSender) {
    overloaded_handlers_.push_back(std::move(on_reply));
    return;
  }
  attempts_.emplace((++last_attempt_).value,
                    PendingAttempt{std::move(on_reply), sender_id, arrival});
  if (is_panic || admitted_count < kSenderWindow) {
    ++admitted_count;
    input.attempts.push_back({last_attempt_, std::move(request), arrival});
  } else {
    waiting_attempts.push_back({last_attempt_, std::move(request), arrival});
  }
}

AttemptId AttemptTable::add_handler(ReplyHandler on_reply) {
  attempts_.emplace((++last_attempt_).value, PendingAttempt{std::move(on_reply)});
  return last_attempt_;
}

void AttemptTable::report_overloads() {
  const Reply refusal{.status = ReplyStatus::kRefused, .reason = RefusalReason::kOverloaded};
  for (const auto& on_reply : std::exchange(overloaded_handlers_, {})) {
    count_reply(refusal, {}, counters_);
    on_reply(refusal);
  }
}

std::vector<ControlAttempt> AttemptTable::finish_attempts(std::span<const AttemptReply> replies) {
  std::vector<ControlAttempt> admitted;
  const auto now = read_monotonic_clock();
  for (const auto& [id, reply] : replies) {
    const auto [on_reply, sender_id, arrival] = take_attempt(id);
    on_reply(reply);
    if (!sender_id) continue;
    count_reply(reply, now - arrival, counters_);
    const auto sender = senders_.find(*sender_id);
    if (auto& waiting = sender->second.waiting_attempts; !waiting.empty()) {
      admitted.push_back(std::move(waiting.front()));
      waiting.pop_front();
    } else if (--sender->second.admitted_count == 0) {
      senders_.erase(sender);
    }
  }
  return admitted;
}

AttemptTable::PendingAttempt AttemptTable::take_attempt(AttemptId id) {
  const auto entry = attempts_.find(id.value);
  CUELOCK_INVARIANT(entry != attempts_.end());
  auto attempt = std::move(entry->second);
  attempts_.erase(entry);
  return attempt;
}

void AttemptTable::refuse_waiting_attempts() {
  for (auto& [sender_id, sender] : senders_) {
    for (const auto& attempt : std::exchange(sender.waiting_attempts, {})) {
      overloaded_handlers_.push_back(take_attempt(attempt.id).on_reply);
    }
  }
}

}  // namespace cuelock
