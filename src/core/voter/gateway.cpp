#include "voter/gateway.h"

namespace cuelock {
namespace {

/// Requests wait this long for an election to end before they are refused.
constexpr Duration kUnavailabilityGrace = 300ms;
constexpr Duration kAdmissionInterval = 2ms;
constexpr Duration kScanInterval = 5ms;
/// How long the leader may keep a request for its next batch.
constexpr Duration kBatchingDelay = 3ms;
/// Added for each request ahead, so that a long queue is not sent again while the leader stamps it.
constexpr Duration kQueueingDelay = 10us;
/// Later requests wait this long behind an attempt that may turn out to be a new request.
constexpr Duration kMaxClassificationWait = 50ms;
constexpr Duration kReportTimeout = 300ms;
constexpr int kMaxForwardDoublingCount = 4;
constexpr std::size_t kMaxAttemptCount = 16384;
constexpr std::size_t kForwardingOverheadBytes = 2;

Reply make_refusal(RefusalReason reason) {
  return {ReplyStatus::kRefused, reason};
}

}  // namespace

void Gateway::submit_request(AttemptId attempt, EncodedRequest request, LocalTime arrival,
                             std::optional<ShowFrame> received_frame, Arrival interval,
                             bool is_superseded) {
  Attempt added{attempt, std::move(request), received_frame, arrival, arrival + kRequestTimeout};
  added.latest_arrival = std::max(arrival, interval.latest);
  added.uncertainty = interval.uncertainty;
  added.has_later_input = interval.has_later_input && interval.uncertainty > Duration();
  added.is_superseded = is_superseded;
  added.previous_go_index = state_machine_.get_state().last_go_index;
  added.known_panic_index = state_machine_.get_state().stamped_panic_index;
  const auto console = added.request.console_hash;
  const auto backlog = backlogs_.find(console);
  const bool has_backlog = backlog != backlogs_.end();
  if (added.request.is_panic) {
    order_queues_for_panic(added.request);
    add_attempt(std::move(added));
  } else if (attempts_.size() + queue_.size() + waiting_.size() >= kMaxAttemptCount ||
             (has_backlog && backlog->second.arrival != arrival)) {
    answer_attempt(added, make_refusal(RefusalReason::kOverloaded));
  } else if (!has_backlog && admission_.admit_request(console, count_unlogged_attempts())) {
    queue_.push_attempt(std::move(added));
  } else {
    ++backlogs_.try_emplace(console, Backlog{arrival}).first->second.count;
    waiting_.push_back(std::move(added));
  }
}

void Gateway::add_attempt(Attempt attempt) {
  attempt.sequence = ++last_sequence_;
  attempt.admission_time = context_.now;
  const auto window_start = attempt.received_frame.value_or(ShowFrame()) -
                            context_.rig.frame_rate.count_frames(kRetryWindow);
  attempt.scope = attempt.request.changes_performance
                      ? kPermanentScope
                      : state_machine_.get_state().find_first_scope(window_start);
  attempts_.push_back(std::move(attempt));
  ++new_count_;
  ++unlogged_count_;
}

void Gateway::admit_waiting_attempts() {
  // An attempt that is admitted after its deadline is answered without being forwarded.
  while (!waiting_.empty() && (admission_.has_capacity(count_unlogged_attempts()) ||
                               waiting_.front().deadline <= context_.now))
    queue_.push_attempt(take_waiting_attempt());
  const auto activate = std::bind_front(&Gateway::add_attempt, this);
  queue_.pop_arrivals(activate);
  queue_.pop_backlogs(context_.now, activate);
  if (!waiting_.empty()) context_.wake_at(context_.now + kAdmissionInterval);
}

void Gateway::order_queues_for_panic(const EncodedRequest& panic) {
  const auto& state = state_machine_.get_state();
  const auto is_logged = [&](const EncodedRequest& request) {
    return state_machine_.find_record(request.id_hash, state.get_request_scope()) != nullptr;
  };
  const auto activate = std::bind_front(&Gateway::add_attempt, this);
  queue_.pop_arrivals(activate);
  // The order of one console holds for every kind of request.
  queue_.flush_backlog(panic.console_hash, activate);
  if (!is_logged(panic)) queue_.observe_panic(state.stamped_panic_index);
  while (!waiting_.empty()) {
    auto attempt = take_waiting_attempt();
    attempt.is_superseded = true;
    // A retry gets its answer from the log.
    if (is_logged(attempt.request)) {
      add_attempt(std::move(attempt));
    } else {
      answer_attempt(attempt, make_refusal(RefusalReason::kSuperseded));
    }
  }
}

Gateway::Attempt Gateway::take_waiting_attempt() {
  auto attempt = std::move(waiting_.front());
  waiting_.pop_front();
  if (--backlogs_.at(attempt.request.console_hash).count == 0)
    backlogs_.erase(attempt.request.console_hash);
  return attempt;
}

std::vector<ForwardedRequests> Gateway::poll(const View& view) {
  if (view_.unavailability != RefusalReason::kNone &&
      context_.now - available_time_ >= kUnavailabilityGrace &&
      std::ranges::count(outage_starts_, available_time_) == 0)
    outage_starts_.push_back(available_time_);
  std::erase_if(outage_starts_,
                [&](LocalTime start) { return start < context_.now - kRetryWindow; });
  if (view.unavailability == RefusalReason::kNone) available_time_ = context_.now;
  admission_.observe_log(state_machine_.get_requests().size(),
                         state_machine_.get_state().undecided.size());
  admit_waiting_attempts();
  const bool scans_all = view != view_ || context_.now >= next_scan_time_;
  const bool leader_changed =
      view.term != view_.term || view.unavailability != view_.unavailability;
  const bool has_new_route = view.is_relayed && !view_.is_relayed;
  view_ = view;
  unlogged_count_ = scans_all ? 0 : unlogged_count_ - new_count_;
  const auto first =
      scans_all ? attempts_.begin() : attempts_.end() - static_cast<std::ptrdiff_t>(new_count_);
  new_count_ = 0;
  if (scans_all) last_unlogged_sequence_ = 0;
  bool forwards_again = leader_changed || has_new_route;
  const auto answered = std::remove_if(first, attempts_.end(), [&](Attempt& attempt) {
    if (forwards_again) attempt.next_forward_time = kDistantPast;
    const bool was_unclassified = attempt.may_be_predecessor && attempt.matched_index == LogIndex();
    auto reply = advance_attempt(attempt);
    // The leader holds the attempts that name this one as predecessor, and never gets a retry.
    if (was_unclassified && attempt.matched_index != LogIndex()) forwards_again = true;
    if (!reply) return false;
    queue_.deactivate_attempt(attempt);
    answer_attempt(attempt, std::move(*reply));
    return true;
  });
  attempts_.erase(answered, attempts_.end());
  if (queue_.can_pop()) context_.wake_at(context_.now);
  go_failure_.follow_state_machine(view.decision_index);
  retries_.send_messages(state_machine_.get_state().get_request_scope());

  if (scans_all || next_scan_time_ == kDistantFuture)
    next_scan_time_ = context_.now + kScanInterval;
  if (attempts_.empty()) next_scan_time_ = kDistantFuture;
  context_.wake_at(next_scan_time_);
  return std::exchange(forwarded_, {});
}

void Gateway::answer_query(const Origin& origin, const RetryQuery& query) {
  const auto& state = state_machine_.get_state();
  retries_.answer_query(origin, query, state.get_request_scope(),
                        state.shows.get_loaded()->get_index());
}

void Gateway::answer_show_attempts(RefusalReason unavailability,
                                   std::vector<AttemptReply>& replies) {
  const auto show_index = state_machine_.get_state().shows.get_loaded()->get_index();
  std::erase_if(show_attempts_, [&](const auto& attempt) {
    const auto& [id, time] = attempt;
    if (unavailability == RefusalReason::kRecovering) {
      replies.push_back({id, make_refusal(unavailability)});
    } else if (retries_.is_show_confirmed(show_index, time)) {
      replies.push_back({id, {ReplyStatus::kAcknowledged}});
    } else if (context_.now - time > (unavailability == RefusalReason::kNoQuorum
                                          ? kUnavailabilityGrace
                                          : kRequestTimeout)) {
      replies.push_back({id, make_refusal(RefusalReason::kNoQuorum)});
    } else {
      return false;
    }
    return true;
  });
  if (!show_attempts_.empty() && show_query_timer_.check_due(context_, reply_timeout_))
    retries_.request_reports(std::nullopt);
}

void Gateway::receive_report(const Origin& origin, const RetryReport& report) {
  retries_.receive_report(origin, report);
  if (report.query_sender == context_.incarnation) next_scan_time_ = context_.now;
}

std::optional<Reply> Gateway::advance_attempt(Attempt& attempt) {
  if (view_.unavailability == RefusalReason::kRecovering) return make_refusal(view_.unavailability);
  const auto previous_scope = attempt.scope;
  const auto [record, is_certain] = match_record(attempt);
  if (is_certain) {
    if (record->log_index <= view_.release_index) queue_.deactivate_attempt(attempt);
    if (auto reply = give_final_reply(attempt, *record)) return reply;
  }
  if (record == nullptr && attempt.is_superseded) return make_refusal(RefusalReason::kSuperseded);
  // It has turned out to be a new request too late to be logged in the order of arrival.
  const bool is_out_of_order = record == nullptr && attempt.scope != previous_scope &&
                               attempt.may_be_passed && attempt.sequence < last_forwarded_sequence_;
  if (context_.now >= attempt.deadline || is_out_of_order) return Reply{ReplyStatus::kUnconfirmed};
  if (record != nullptr) {
    if (!is_certain) await_reports(attempt, *record);
    return is_certain ? std::nullopt : find_local_refusal(attempt);
  }

  ++unlogged_count_;
  const auto predecessor_sequence = std::exchange(last_unlogged_sequence_, attempt.sequence);
  if (view_.unavailability != RefusalReason::kNone) return find_local_refusal(attempt);
  if (!attempt.received_frame) return make_refusal(RefusalReason::kSinkUnavailable);
  if (context_.now >= attempt.next_forward_time) {
    // The leader holds every later request until it has the first, so that one does not back off.
    const bool is_first =
        predecessor_sequence == 0 && attempt.request.bytes.size() <= kDatagramPayloadBudget;
    const auto doubling_count =
        std::min(attempt.forward_count++ / 2, is_first ? 0 : kMaxForwardDoublingCount);
    attempt.next_forward_time = context_.now +
                                ((reply_timeout_ + kBatchingDelay) * (1 << doubling_count)) +
                                (static_cast<std::int64_t>(unlogged_count_) * kQueueingDelay);
    // The leader skips it if it finds the id in a part of the log that this voter lacks.
    attempt.may_be_passed = true;
    forward_request(attempt, *attempt.received_frame, predecessor_sequence);
  }
  return std::nullopt;
}

std::optional<Reply> Gateway::find_local_refusal(const Attempt& attempt) const {
  if (attempt.forward_count > 0 || context_.now - available_time_ < kUnavailabilityGrace)
    return std::nullopt;
  return make_refusal(view_.unavailability);
}

Gateway::RecordMatch Gateway::match_record(Attempt& attempt) const {
  using enum RetryClassifier::AttemptKind;
  const auto& id_hash = attempt.request.id_hash;
  while (const auto* record = state_machine_.find_record(id_hash, attempt.scope)) {
    const auto kind = classify_attempt(attempt, *record);
    if (kind == kRetry) {
      attempt.matched_index = record->log_index;
      attempt.matched_forward_id = record->forward_id;
      return {record, true};
    }
    // A later record shows that the id has been reused already.
    const auto scope = record->scope;
    if (kind == kUnknown && state_machine_.find_record(id_hash, scope + 1) == nullptr)
      return {state_machine_.find_record(id_hash, scope)};
    attempt.scope = scope + 1;
    if (kind != kReuse) attempt.is_ambiguous = true;
  }
  return {};
}

RetryClassifier::AttemptKind Gateway::classify_attempt(const Attempt& attempt,
                                                       const RequestRecord& record) const {
  using enum RetryClassifier::AttemptKind;
  // The usual case needs no other voter: the record comes from a message sent after the arrival.
  const auto sequence = static_cast<std::int64_t>(record.forward_id - context_.incarnation.value);
  const bool is_matched =
      record.log_index == attempt.matched_index &&
      (record.forward_id == attempt.matched_forward_id || record.forward_id == 0);
  if ((sequence >= attempt.sequence && sequence <= last_sequence_) || is_matched ||
      record.scope == kPermanentScope ||
      retries_.is_scope_confirmed(record.scope, attempt.admission_time))
    return kRetry;
  if (record.scope == state_machine_.get_state().get_request_scope()) return kUnknown;
  if (!attempt.request.has_fingerprint(record.fingerprint)) return kReuse;
  if (!attempt.received_frame) return kUnknown;
  const auto stopped_time = retries_.measure_stopped_time(record.received_frame);
  if (*attempt.received_frame - record.received_frame >
      context_.rig.frame_rate.count_frames(kRetryWindow - stopped_time.value_or(0s)))
    return kReuse;
  if (!stopped_time) return kAmbiguous;
  // An answer can be lost after it was sent, and no client repeats a show before the next start.
  if (const auto& state = state_machine_.get_state(); record.scope >= state.performance_scope) {
    return retries_.is_scope_confirmed(state.get_request_scope(), attempt.admission_time)
               ? kRetry
               : kUnknown;
  }
  return retries_.classify_attempt(record, attempt.latest_arrival,
                                   context_.now < attempt.report_deadline);
}

void Gateway::await_reports(Attempt& attempt, const RequestRecord& record) {
  const bool has_scope_ended = record.scope < state_machine_.get_state().get_request_scope();
  const auto waiting_time = context_.now - attempt.admission_time;
  if (context_.now >= attempt.next_query_time) {
    attempt.next_query_time =
        context_.now + std::max({kScanInterval, reply_timeout_, waiting_time / 8});
    retries_.request_reports(has_scope_ended ? std::optional(record.log_index) : std::nullopt);
    if (has_scope_ended)
      attempt.report_deadline = std::min(attempt.report_deadline, context_.now + kReportTimeout);
  }
  // While a change of performance is undecided here, the other voters may have decided it.
  const auto& state = state_machine_.get_state();
  if (has_scope_ended || state.last_performance_command_index > state.decided_index)
    attempt.may_be_predecessor = true;
  if (attempt.may_be_predecessor && waiting_time < kMaxClassificationWait) {
    last_unlogged_sequence_ = attempt.sequence;
  } else {
    attempt.may_be_passed = true;
  }
}

std::optional<Reply> Gateway::give_final_reply(const Attempt& attempt,
                                               const RequestRecord& record) {
  if (record.decision_index == LogIndex() || record.decision_index > view_.decision_index)
    return std::nullopt;
  if (!attempt.request.has_fingerprint(record.fingerprint))
    return make_refusal(RefusalReason::kRequestIdReused);
  auto reply = record.get_reply();
  // Only the released log survives the loss of every voter's disk. An Outcome follows from it.
  const bool is_outcome =
      reply.status != ReplyStatus::kRefused && record.decision_index != record.log_index;
  if (!is_outcome && record.decision_index > view_.release_index) return std::nullopt;
  retries_.record_answer(record);
  return reply;
}

void Gateway::answer_attempt(const Attempt& attempt, Reply reply) {
  if (reply.log_index == LogIndex() && attempt.request.fires_cue) {
    // The clock gives frame 0 to every earlier time too, so the tracker computes that frame itself.
    const auto frame = attempt.received_frame > ShowFrame() ? attempt.received_frame : std::nullopt;
    go_failure_.record_failure({make_decision(attempt.request.to_request(), reply), attempt.request,
                                attempt.arrival, frame, attempt.previous_go_index,
                                Arrival{attempt.latest_arrival, attempt.uncertainty}});
  }
  if (replies_.empty()) replies_.reserve(attempts_.size());
  replies_.push_back({attempt.id, std::move(reply)});
}

void Gateway::forward_request(const Attempt& attempt, ShowFrame received_frame,
                              std::int64_t predecessor_sequence) {
  const auto& request = attempt.request;
  const auto uncertainty_frames = context_.rig.frame_rate.count_frames(attempt.uncertainty);
  if (forwarded_.empty() || forwarded_.back().last_sequence != predecessor_sequence ||
      forwarded_.back().payloads.size() + request.bytes.size() +
              (forwarded_.back().sizes.size() * kForwardingOverheadBytes) >
          kDatagramPayloadBudget ||
      forwarded_.back().received_frame != received_frame ||
      (request.sets_levels && forwarded_.back().level_time != request.level_time) ||
      forwarded_.back().uncertainty_frames != uncertainty_frames ||
      forwarded_.back().has_later_input != attempt.has_later_input ||
      forwarded_.back().backlog_head != attempt.backlog_head ||
      forwarded_.back().scope != attempt.scope ||
      forwarded_.back().is_ambiguous != attempt.is_ambiguous) {
    forwarded_
        .emplace_back(ForwardedRequests{.received_frame = received_frame,
                                        .level_time = request.level_time,
                                        .scope = attempt.scope,
                                        .predecessor_sequence = predecessor_sequence,
                                        .sender = context_.incarnation,
                                        .log_position = state_machine_.get_position(),
                                        .is_ambiguous = attempt.is_ambiguous,
                                        .uncertainty_frames = uncertainty_frames,
                                        .has_later_input = attempt.has_later_input,
                                        .backlog_head = attempt.backlog_head})
        .payloads.reserve(kDatagramPayloadBudget);
  }
  forwarded_.back().last_sequence = attempt.sequence;
  last_forwarded_sequence_ = std::max(last_forwarded_sequence_, attempt.sequence);
  forwarded_.back().sizes.push_back(request.bytes.size());
  forwarded_.back().payloads += request.bytes;
}

}  // namespace cuelock
