#include "voter/gateway.h"

namespace cuelock {
namespace {

/// Requests wait this long for an election to end before they are refused.
constexpr Duration kUnavailabilityGrace = 300ms;
constexpr Duration kAdmissionInterval = 2ms;
constexpr Duration kForwardInterval = 5ms;
/// Added for each request ahead, so that a long queue is not sent again while the leader stamps it.
constexpr Duration kQueueingDelay = 10us;
constexpr int kMaxForwardDoublingCount = 4;
constexpr std::size_t kMaxAttemptCount = 16384;
constexpr std::size_t kForwardingOverheadBytes = 2;

Reply make_refusal(RefusalReason reason) {
  return {ReplyStatus::kRefused, reason};
}

}  // namespace

void Gateway::submit_request(AttemptId attempt, EncodedRequest request, LocalTime arrival,
                             std::optional<ShowFrame> received_frame) {
  // A panic must not wait, and the requests that it passes must not run after it.
  while (request.is_panic && !waiting_.empty()) {
    const auto passed = take_waiting_attempt();
    answer_attempt(passed.id, passed.request, make_refusal(RefusalReason::kOverloaded));
  }
  const auto console = request.console_hash;
  const auto backlog = backlogs_.find(console);
  const bool has_backlog = backlog != backlogs_.end();
  if (!request.is_panic && (attempts_.size() + waiting_.size() >= kMaxAttemptCount ||
                            (has_backlog && backlog->second.arrival != arrival))) {
    answer_attempt(attempt, request, make_refusal(RefusalReason::kOverloaded));
    return;
  }
  Attempt added{attempt, std::move(request), received_frame, arrival + kRequestTimeout};
  if (added.request.is_panic ||
      (!has_backlog && admission_.admit_request(console, unlogged_count_))) {
    add_attempt(std::move(added));
  } else {
    ++backlogs_.try_emplace(console, Backlog{arrival}).first->second.count;
    waiting_.push_back(std::move(added));
  }
}

void Gateway::add_attempt(Attempt attempt) {
  attempt.sequence = ++last_sequence_;
  attempts_.push_back(std::move(attempt));
  ++new_count_;
  ++unlogged_count_;
}

void Gateway::admit_waiting_attempts() {
  // An attempt that is admitted after its deadline is answered without being forwarded.
  while (!waiting_.empty() &&
         (admission_.has_capacity(unlogged_count_) || waiting_.front().deadline <= context_.now))
    add_attempt(take_waiting_attempt());
  if (!waiting_.empty()) context_.wake_at(context_.now + kAdmissionInterval);
}

Gateway::Attempt Gateway::take_waiting_attempt() {
  auto attempt = std::move(waiting_.front());
  waiting_.pop_front();
  if (--backlogs_.at(attempt.request.console_hash).count == 0)
    backlogs_.erase(attempt.request.console_hash);
  return attempt;
}

std::vector<ForwardedRequests> Gateway::poll(const View& view) {
  if (view.unavailability == RefusalReason::kNone) available_time_ = context_.now;
  admission_.observe_log(ledger_.get_requests().size(), ledger_.get_state().undecided.size());
  admit_waiting_attempts();
  const bool scans_all = view != view_ || context_.now >= next_scan_time_;
  const bool leader_changed =
      view.term != view_.term || view.unavailability != view_.unavailability;
  view_ = view;
  unlogged_count_ = scans_all ? 0 : unlogged_count_ - new_count_;
  const auto first =
      scans_all ? attempts_.begin() : attempts_.end() - static_cast<std::ptrdiff_t>(new_count_);
  new_count_ = 0;
  if (scans_all) last_unlogged_sequence_ = 0;
  const auto answered = std::remove_if(first, attempts_.end(), [&](Attempt& attempt) {
    if (leader_changed) attempt.next_forward_time = kDistantPast;
    auto reply = advance_attempt(attempt);
    if (reply) answer_attempt(attempt.id, attempt.request, std::move(*reply));
    return reply.has_value();
  });
  attempts_.erase(answered, attempts_.end());

  if (scans_all || next_scan_time_ == kDistantFuture)
    next_scan_time_ = context_.now + kForwardInterval;
  if (attempts_.empty()) next_scan_time_ = kDistantFuture;
  context_.wake_at(next_scan_time_);
  return std::exchange(forwarded_, {});
}

std::optional<Reply> Gateway::advance_attempt(Attempt& attempt) {
  if (view_.unavailability == RefusalReason::kRecovering) return make_refusal(view_.unavailability);
  auto& scope = attempt.scope;
  if (!scope && !view_.stale)
    scope =
        attempt.request.changes_performance ? kPermanentScope : ledger_.get_state().request_scope;
  const auto* record = scope ? ledger_.find_record(attempt.request.id_hash, *scope) : nullptr;
  if (record != nullptr) {
    if (auto reply = find_final_reply(attempt, *record)) return reply;
  }
  if (context_.now >= attempt.deadline) return Reply{ReplyStatus::kUnconfirmed};
  if (record != nullptr) return std::nullopt;

  ++unlogged_count_;
  const auto predecessor_sequence = std::exchange(last_unlogged_sequence_, attempt.sequence);
  if (view_.unavailability != RefusalReason::kNone) {
    if (attempt.forward_count > 0 || context_.now - available_time_ < kUnavailabilityGrace) {
      return std::nullopt;
    }
    return make_refusal(view_.unavailability);
  }
  if (!attempt.received_frame) return make_refusal(RefusalReason::kSinkUnavailable);
  if (scope && context_.now >= attempt.next_forward_time) {
    const auto doubling_count = std::min(attempt.forward_count++ / 2, kMaxForwardDoublingCount);
    attempt.next_forward_time = context_.now + (kForwardInterval * (1 << doubling_count)) +
                                (static_cast<std::int64_t>(unlogged_count_) * kQueueingDelay);
    forward_request(attempt, *attempt.received_frame, *scope, predecessor_sequence);
  }
  return std::nullopt;
}

std::optional<Reply> Gateway::find_final_reply(const Attempt& attempt,
                                               const RequestRecord& record) const {
  if (record.decision_index == LogIndex() || record.decision_index > view_.decision_index)
    return std::nullopt;
  return record.fingerprint == attempt.request.fingerprint
             ? record.get_reply()
             : make_refusal(RefusalReason::kRequestIdReused);
}

void Gateway::answer_attempt(AttemptId attempt, const EncodedRequest& request, Reply reply) {
  if (reply.log_index == LogIndex() && request.fires_cue) {
    go_failure_ = {make_decision(request.to_request(), reply), ledger_.get_state().last_go_index};
  }
  if (replies_.empty()) replies_.reserve(attempts_.size());
  replies_.push_back({attempt, std::move(reply)});
}

void Gateway::forward_request(const Attempt& attempt, ShowFrame received_frame, std::int64_t scope,
                              std::int64_t predecessor_sequence) {
  const auto& request = attempt.request;
  if (forwarded_.empty() || forwarded_.back().last_sequence != predecessor_sequence ||
      forwarded_.back().payloads.size() + request.bytes.size() +
              (forwarded_.back().sizes.size() * kForwardingOverheadBytes) >
          kDatagramPayloadBudget ||
      forwarded_.back().received_frame != received_frame || forwarded_.back().scope != scope) {
    forwarded_
        .emplace_back(ForwardedRequests{.received_frame = received_frame,
                                        .scope = scope,
                                        .predecessor_sequence = predecessor_sequence,
                                        .sender = context_.incarnation,
                                        .log_position = ledger_.get_position()})
        .payloads.reserve(kDatagramPayloadBudget);
  }
  forwarded_.back().last_sequence = attempt.sequence;
  forwarded_.back().sizes.push_back(request.bytes.size());
  forwarded_.back().payloads += request.bytes;
}

}  // namespace cuelock
