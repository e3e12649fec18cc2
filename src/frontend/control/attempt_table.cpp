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

void AttemptTable::add_request(EncodedRequest request, Arrival arrival, ReplyHandler on_reply,
                               ControlInput& input) {
  if (attempts_.size() >= kMaxPendingReplyCount && !request.is_panic) {
    overloaded_handlers_.push_back(std::move(on_reply));
    return;
  }
  attempts_.emplace((++last_attempt_).value, PendingAttempt{std::move(on_reply), arrival.latest});
  input.attempts.push_back({last_attempt_, std::move(request), arrival});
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

void AttemptTable::finish_attempts(std::span<const AttemptReply> replies) {
  const auto now = read_monotonic_clock();
  for (const auto& [id, reply] : replies) {
    const auto entry = attempts_.find(id.value);
    CUELOCK_INVARIANT(entry != attempts_.end());
    const auto [on_reply, arrival] = std::move(entry->second);
    attempts_.erase(entry);
    on_reply(reply);
    if (arrival) count_reply(reply, now - *arrival, counters_);
  }
}

}  // namespace cuelock
