#include "voter/gateway.h"

namespace cuelock {
namespace {

/// Requests wait this long for an election to end before they are refused.
constexpr Duration kUnavailabilityGrace = 300ms;
constexpr Duration kForwardInterval = 5ms;
constexpr int kMaxForwardDoublingCount = 4;
constexpr std::size_t kMaxAttemptCount = 16384;

Reply make_refusal(RefusalReason reason) {
  return {ReplyStatus::kRefused, reason};
}

std::size_t estimate_encoded_size(const Request& request) {
  constexpr std::size_t kRequestOverheadBytes = 32;
  const auto size = kRequestOverheadBytes + request.request_id.size() + request.console.size();
  const auto* cue = std::get_if<Cue>(&request.command);
  return size + (cue != nullptr ? estimate_encoded_size(cue->actions) : kMaxIdentifierBytes);
}

}  // namespace

void Gateway::submit_request(AttemptId attempt, Request request, LocalTime arrival,
                             std::optional<ShowFrame> received_frame) {
  if (attempts_.size() >= kMaxAttemptCount) {
    answer_attempt(attempt, request, make_refusal(RefusalReason::kOverloaded));
    return;
  }
  const auto fingerprint = compute_fingerprint(request);
  attempts_.push_back({attempt,
                       {std::move(request), received_frame.value_or(ShowFrame())},
                       received_frame.has_value(),
                       fingerprint,
                       arrival + kRequestTimeout});
  next_scan_time_ = kDistantPast;
}

std::vector<ReceivedRequest> Gateway::poll(const View& view) {
  if (view.unavailability == RefusalReason::kNone) available_time_ = context_.now;
  std::vector<ReceivedRequest> forwarded;
  if (view == view_ && !context_.check_deadline(next_scan_time_)) return forwarded;

  const bool leader_changed =
      view.term != view_.term || view.unavailability != view_.unavailability;
  view_ = view;
  attempts_.remove_if([&](Attempt& attempt) {
    if (leader_changed) attempt.next_forward_time = kDistantPast;
    auto reply = advance_attempt(attempt, forwarded);
    if (!reply) return false;
    answer_attempt(attempt.id, attempt.received.request, *std::move(reply));
    return true;
  });
  next_scan_time_ = attempts_.empty() ? kDistantFuture : context_.now + kForwardInterval;
  context_.wake_at(next_scan_time_);
  return forwarded;
}

std::optional<Reply> Gateway::advance_attempt(Attempt& attempt,
                                              std::vector<ReceivedRequest>& forwarded) {
  if (view_.unavailability == RefusalReason::kRecovering) return make_refusal(view_.unavailability);
  auto& [request, received_frame, received_scope] = attempt.received;
  const auto scope = ledger_.get_state().request_scope;
  if (!attempt.scope_fixed) received_scope = scope;
  attempt.scope_fixed = attempt.scope_fixed || !view_.stale;
  const auto* record = attempt.scope_fixed && received_scope <= scope
                           ? ledger_.find_record(request, received_scope)
                           : nullptr;
  if (record != nullptr) {
    if (auto reply = find_final_reply(attempt, *record)) return reply;
  }
  if (context_.now >= attempt.deadline) return Reply{ReplyStatus::kUnconfirmed};
  if (record != nullptr) return std::nullopt;

  if (view_.unavailability != RefusalReason::kNone) {
    if (attempt.forward_count > 0 || context_.now - available_time_ < kUnavailabilityGrace) {
      return std::nullopt;
    }
    return make_refusal(view_.unavailability);
  }
  if (!attempt.has_received_frame) return make_refusal(RefusalReason::kSinkUnavailable);
  if (attempt.scope_fixed && context_.now >= attempt.next_forward_time) {
    const auto doubling_count = std::min(attempt.forward_count++ / 2, kMaxForwardDoublingCount);
    attempt.next_forward_time = context_.now + kForwardInterval * (1 << doubling_count);
    forwarded.push_back(attempt.received);
  }
  return std::nullopt;
}

std::optional<Reply> Gateway::find_final_reply(const Attempt& attempt,
                                               const RequestRecord& record) const {
  if (record.log_index > view_.commit_index) return std::nullopt;
  if (record.fingerprint != attempt.fingerprint)
    return make_refusal(RefusalReason::kRequestIdReused);
  if (record.decision_index > LogIndex() && record.decision_index <= view_.commit_index)
    return record.get_reply();
  return std::nullopt;
}

void Gateway::answer_attempt(AttemptId attempt, const Request& request, Reply reply) {
  if (reply.log_index == LogIndex() && has_verb(request, fires_cue)) {
    go_failure_ = {make_decision(request, reply), ledger_.get_state().get_last_go_index()};
  }
  replies_.push_back({attempt, std::move(reply)});
}

void forward_requests(NodeContext& context, NodeId leader, std::vector<ReceivedRequest> requests) {
  ForwardedRequests batch;
  std::size_t batch_bytes = 0;
  for (auto& received : requests) {
    const auto request_bytes = estimate_encoded_size(received.request);
    if (batch_bytes > 0 && batch_bytes + request_bytes > kDatagramPayloadBudget) {
      context.send_message(leader, std::exchange(batch, {}));
      batch_bytes = 0;
    }
    batch.requests.push_back(std::move(received));
    batch_bytes += request_bytes;
  }
  if (batch_bytes > 0) context.send_message(leader, std::move(batch));
}

}  // namespace cuelock
