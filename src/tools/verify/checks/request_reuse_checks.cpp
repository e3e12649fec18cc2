#include "verify/checks/request_reuse_checks.h"

#include <algorithm>
#include <map>

namespace cuelock::verify {
namespace {

/// The attempts and the entries, in log order, of one request id.
struct RequestIdUses {
  std::vector<const ClientAttempt*> attempts;
  std::vector<const LoggedRequest*> entries;
};

bool is_answered_from(const ClientAttempt& attempt, const LoggedRequest& logged) {
  return attempt.reply && attempt.reply->log_index == logged.position.index;
}

bool starts_performance(TransportVerb verb) {
  return verb == TransportVerb::kStartPerformance;
}

class ReuseChecker {
 public:
  ReuseChecker(const VerifierInput& evidence, const LogInterpreter& interpreter,
               std::span<const SinkClock> sink_clocks, VerificationReport& report)
      : evidence_(evidence), interpreter_(interpreter), sink_clocks_(sink_clocks), report_(report) {
    const auto& changes = interpreter.get_performance_changes();
    scope_end_times_.assign(changes.size() + 1, LocalTime::max());
    next_start_times_ = scope_end_times_;
    for (const ClientAttempt& attempt : evidence.history.attempts) {
      if (!attempt.reply || !std::ranges::binary_search(changes, attempt.reply->log_index))
        continue;
      const auto count =
          std::ranges::upper_bound(changes, attempt.reply->log_index) - changes.begin();
      for (auto& time : std::span(scope_end_times_).first(count))
        time = std::min(time, attempt.replied_at);
      if (!has_verb(attempt.request, starts_performance)) continue;
      for (auto& time : std::span(next_start_times_).first(count))
        time = std::min(time, attempt.replied_at);
    }
  }

  void check_reply(const ClientAttempt& attempt, const RequestIdUses& uses) const {
    const auto had_ended = [&](const LoggedRequest* logged) {
      const auto scope = get_scope(*logged);
      return scope != kPermanentScope && scope_end_times_.at(scope) < attempt.sent_at;
    };
    const auto max_retry_age = kRetryWindow + (2 * evidence_.rig.frame_rate.get_period());
    const auto repeats_answer = [&](const LoggedRequest* logged) {
      return is_answered_from(attempt, *logged) && had_ended(logged) &&
             std::ranges::any_of(uses.attempts, [&](const ClientAttempt* other) {
               // Until the next start, an equal request within kRetryWindow is a retry.
               const bool has_started = next_start_times_.at(get_scope(*logged)) < attempt.sent_at;
               return is_answered_from(*other, *logged) &&
                      attempt.sent_at - other->replied_at > (has_started ? 0s : max_retry_age) &&
                      (has_started || exceeds_show_age(attempt, *logged, max_retry_age));
             });
    };
    if (attempt.reply && attempt.reply->reason == RefusalReason::kRequestIdReused
            ? std::ranges::all_of(uses.entries, had_ended)
            : std::ranges::any_of(uses.entries, repeats_answer)) {
      report_.add_violation(Check::kStaleReply,
                            "voter-{} answered request {:?} from a performance that had ended",
                            attempt.voter.value, attempt.request.request_id);
    }
  }

  /// `second` is the next entry with the id of `first`.
  void check_repetition(const LoggedRequest& first, const LoggedRequest& second,
                        const RequestIdUses& uses) const {
    // A voter may have sent an answer that its client did not receive.
    const auto may_be_answered = [&](const ClientAttempt* attempt) {
      return !attempt->reply || is_answered_from(*attempt, first);
    };
    if (evidence_.history.complete && interpreter_.has_run(first) && interpreter_.has_run(second) &&
        get_scope(first) != get_scope(second) &&
        compute_fingerprint(first.stamped.request) == compute_fingerprint(second.stamped.request) &&
        second.stamped.received_frame - first.stamped.received_frame <=
            evidence_.rig.frame_rate.count_frames(kRetryWindow -
                                                  measure_stopped_time(first, second)) &&
        (!has_start_between(first, second) ||
         std::ranges::none_of(uses.attempts, may_be_answered))) {
      report_.add_violation(Check::kRequestRanTwice, "{} is a retry of index {}, which had run",
                            describe_request(second), first.position.index.value);
    }
  }

 private:
  [[nodiscard]] std::int64_t get_scope(const LoggedRequest& logged) const {
    return interpreter_.get_request_scope(logged.stamped.request, logged.position.index);
  }

  /// The real time between the two arrivals that the show clock did not count.
  [[nodiscard]] Duration measure_stopped_time(const LoggedRequest& first,
                                              const LoggedRequest& second) const {
    const auto find_origin = [&](const LoggedRequest& logged) {
      auto origin = sink_clocks_.empty() ? LocalTime() : sink_clocks_.front().origin;
      // The interval of a clock ends with the first tick of the next one.
      for (std::size_t index = 1; index < sink_clocks_.size(); ++index) {
        const ShowTime start(sink_clocks_[index - 1].interval.end - sink_clocks_[index].origin);
        if (logged.stamped.received_frame >= evidence_.rig.frame_rate.get_frame_at(start))
          origin = sink_clocks_[index].origin;
      }
      return origin;
    };
    return std::max(find_origin(second) - find_origin(first), Duration());
  }

  /// Voters count the age of `logged` in show time, and add a stop of that clock only if their wall
  /// clocks show it.
  [[nodiscard]] bool exceeds_show_age(const ClientAttempt& attempt, const LoggedRequest& logged,
                                      Duration max_age) const {
    const auto received_at =
        evidence_.rig.frame_rate.get_frame_start(logged.stamped.received_frame);
    return std::ranges::all_of(sink_clocks_, [&](const SinkClock& clock) {
      return clock.interval.end < attempt.sent_at || attempt.replied_at < clock.interval.start ||
             ShowTime(attempt.sent_at - clock.origin) - received_at > max_age;
    });
  }

  [[nodiscard]] bool has_start_between(const LoggedRequest& first,
                                       const LoggedRequest& second) const {
    const auto& changes = interpreter_.get_performance_changes();
    for (auto scope = std::max<std::int64_t>(get_scope(first), 0); scope < get_scope(second);
         ++scope) {
      if (has_verb(interpreter_.find_request(changes.at(scope))->stamped.request,
                   starts_performance))
        return true;
    }
    return false;
  }

  const VerifierInput& evidence_;
  const LogInterpreter& interpreter_;
  std::span<const SinkClock> sink_clocks_;
  VerificationReport& report_;
  /// For each scope of request ids, the first time at which a client knew that it had ended.
  std::vector<LocalTime> scope_end_times_;
  /// The same for the next start of a performance.
  std::vector<LocalTime> next_start_times_;
};

}  // namespace

void check_request_reuse(const VerifierInput& evidence, const LogInterpreter& interpreter,
                         std::span<const SinkClock> sink_clocks, VerificationReport& report) {
  if (interpreter.get_performance_changes().empty()) return;
  std::map<std::string_view, RequestIdUses> uses_by_id;
  for (const ClientAttempt& attempt : evidence.history.attempts)
    uses_by_id[attempt.request.request_id].attempts.push_back(&attempt);
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const auto found = uses_by_id.find(logged.stamped.request.request_id);
    if (found != uses_by_id.end()) found->second.entries.push_back(&logged);
  }
  const ReuseChecker checker(evidence, interpreter, sink_clocks, report);
  const auto is_selected = [&](const LoggedRequest* logged) {
    return report.is_selected(logged->position.index);
  };
  for (const auto& [request_id, uses] : uses_by_id) {
    if (std::ranges::none_of(uses.entries, is_selected)) continue;
    for (const ClientAttempt* attempt : uses.attempts) checker.check_reply(*attempt, uses);
    for (std::size_t index = 1; index < uses.entries.size(); ++index)
      checker.check_repetition(*uses.entries[index - 1], *uses.entries[index], uses);
  }
}

}  // namespace cuelock::verify
