#include "verify/history_checks.h"

#include <algorithm>
#include <map>

namespace cuelock::verify {
namespace {

/// Attempts with one key are retries of one request.
using RequestKey = std::pair<std::string_view, std::uint64_t>;
using Attempts = std::vector<const ClientAttempt*>;

RequestKey make_key(const Request& request) {
  return {request.request_id, compute_fingerprint(request)};
}

/// Compares every field that a retry must repeat, so that it does not rely on the fingerprint.
bool is_same_request(Request sent, const Request& logged) {
  sent.console = logged.console;
  return sent == logged;
}

bool is_final_reply(const Reply& reply) {
  if (reply.status == ReplyStatus::kRefused) return is_final(reply.reason);
  return reply.status == ReplyStatus::kAcknowledged || reply.log_index != LogIndex();
}

bool is_refused(const ClientAttempt* attempt) {
  return attempt->reply && attempt->reply->status == ReplyStatus::kRefused;
}

bool is_finally_refused(const ClientAttempt* attempt) {
  return attempt->reply && is_final_reply(*attempt->reply) && is_refused(attempt);
}

/// How the log contradicts the acknowledgement `reply`, or nothing if it agrees.
std::optional<std::string> find_contradiction(const Request& request, const Reply& reply,
                                              const LogInterpreter& interpreter) {
  const LoggedRequest* logged = interpreter.find_request(reply.log_index);
  if (logged == nullptr) return "has no request there";
  const StampedRequest& stamped = logged->stamped;
  if (!is_same_request(request, stamped.request)) return "has a different request there";
  if (!interpreter.has_run(*logged)) return "shows that it was refused or never released";
  if (logged->has_command<ServiceChange>()) return std::nullopt;
  if (!logged->acknowledged) return "has no Outcome that acknowledges it";
  if (reply.received_frame != stamped.received_frame ||
      reply.requested_frame != stamped.requested_frame ||
      reply.assigned_frame != stamped.assigned_frame) {
    return fmt::format("has received_frame {}, requested_frame {} and assigned_frame {}",
                       stamped.received_frame.value, stamped.requested_frame.value,
                       stamped.assigned_frame.value);
  }
  if (reply.skipped_surfaces != stamped.skipped_surfaces.to_vector()) {
    return "has different skipped_surfaces";
  }
  return std::nullopt;
}

class HistoryChecker {
 public:
  HistoryChecker(const ClientHistory& history, const LogInterpreter& interpreter,
                 VerificationReport& report)
      : history_(history), interpreter_(interpreter), report_(report) {}

  void check_acknowledgement(const Request& request, const Reply& reply, LogIndex majority_index) {
    if (const auto contradiction = find_contradiction(request, reply, interpreter_)) {
      report_.add_violation(
          Check::kAcknowledgementDiffersFromLog,
          "request {:?} was acknowledged for frame {} at index {}, but the log {}",
          request.request_id, reply.assigned_frame.value, reply.log_index.value, *contradiction);
    } else if (std::holds_alternative<ServiceChange>(request.command) &&
               reply.log_index > majority_index) {
      // For other requests an Outcome shows the acknowledgement, so the log checks cover them.
      report_.add_violation(Check::kAcknowledgedWithoutMajority,
                            "service change {:?} is not on a majority of the voters' disks",
                            request.request_id);
    }
  }

  void check_final_replies(const Attempts& attempts) {
    const ClientAttempt* first = nullptr;
    for (const ClientAttempt* attempt : attempts) {
      if (!attempt->reply || !is_final_reply(*attempt->reply)) continue;
      if (first == nullptr) first = attempt;
      if (attempt->reply != first->reply) {
        report_.add_violation(Check::kFinalRepliesDiffer,
                              "voter-{} and voter-{} gave different final replies to request {:?}",
                              first->voter.value, attempt->voter.value,
                              attempt->request.request_id);
      }
    }
  }

  /// A cut-off voter may repeat the acknowledgement of a request that the majority received.
  void check_cut_off(const Attempts& attempts, const CutOff& cut_off) {
    auto first_sent_elsewhere = LocalTime::max();
    for (const ClientAttempt* attempt : attempts) {
      if (!cut_off.voters.test(attempt->voter.value) ||
          !cut_off.interval.contains(attempt->sent_at)) {
        first_sent_elsewhere = std::min(first_sent_elsewhere, attempt->sent_at);
      }
    }
    for (const ClientAttempt* attempt : attempts) {
      if (!attempt->reply || attempt->replied_at >= first_sent_elsewhere ||
          !cut_off.interval.contains(attempt->replied_at)) {
        continue;
      }
      ++report_.history.cut_off_attempt_count;
      if (attempt->reply->status == ReplyStatus::kAcknowledged) {
        report_.add_violation(Check::kAcknowledgedWhileCutOff,
                              "voter-{} acknowledged the new request {:?} while it was cut off",
                              attempt->voter.value, attempt->request.request_id);
      }
    }
  }

  /// `logged` has run, and `attempts` are its known attempts.
  void check_origin(const LoggedRequest& logged, const Attempts& attempts) {
    if (history_.complete && std::ranges::none_of(attempts, [&](const ClientAttempt* attempt) {
          return is_same_request(attempt->request, logged.stamped.request);
        })) {
      report_.add_violation(Check::kUnsentRequestRan, "{} ran, but no client sent it",
                            describe_request(logged));
    } else if (std::ranges::any_of(attempts, is_finally_refused) ||
               (history_.complete && std::ranges::all_of(attempts, is_refused))) {
      report_.add_violation(Check::kRefusedRequestRan, "{} ran, but its client got a refusal",
                            describe_request(logged));
    }
  }

 private:
  const ClientHistory& history_;
  const LogInterpreter& interpreter_;
  VerificationReport& report_;
};

}  // namespace

void check_history(const ClientHistory& history, const LogInterpreter& interpreter,
                   LogIndex majority_index, VerificationReport& report) {
  HistoryChecker checker(history, interpreter, report);
  report.history.attempt_count = std::ssize(history.attempts);
  std::map<RequestKey, Attempts> attempts_by_request;
  for (const ClientAttempt& attempt : history.attempts) {
    attempts_by_request[make_key(attempt.request)].push_back(&attempt);
    if (attempt.reply && attempt.reply->status == ReplyStatus::kAcknowledged) {
      checker.check_acknowledgement(attempt.request, *attempt.reply, majority_index);
    }
  }
  for (const auto& [key, attempts] : attempts_by_request) {
    if (attempts.size() > 1) ++report.history.retried_request_count;
    checker.check_final_replies(attempts);
    for (const CutOff& cut_off : history.cut_offs) checker.check_cut_off(attempts, cut_off);
  }
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const Request& request = logged.stamped.request;
    const bool automatic = logged.has_command<ServiceChange>() && request.request_id.empty();
    if (interpreter.has_run(logged) && !automatic) {
      checker.check_origin(logged, attempts_by_request[make_key(request)]);
    }
  }
}

}  // namespace cuelock::verify
