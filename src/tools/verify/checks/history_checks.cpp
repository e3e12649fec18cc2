#include "verify/checks/history_checks.h"

#include <algorithm>
#include <map>

namespace cuelock::verify {
namespace {

/// The attempts of one request, or of the requests with one id.
using Attempts = std::vector<const ClientAttempt*>;

/// Compares every field that a retry must repeat. `has_expanded_groups` checks the rest.
bool is_same_request(Request sent, const Request& logged) {
  sent.console = logged.console;
  sent.protects_layers = logged.protects_layers;
  if (logged.group_references.empty()) sent.group_references.clear();
  if (sent.group_references.empty()) return sent == logged;
  // The sender may have had another definition of each group.
  std::vector<SurfaceGroup> empty_groups;
  for (const auto& reference : logged.group_references) {
    for (const auto& name : reference.group_names) empty_groups.push_back({name});
  }
  auto unexpanded = logged;
  return expand_groups(sent, empty_groups) && expand_groups(unexpanded, empty_groups) &&
         sent == unexpanded;
}

bool is_final_reply(const Reply& reply) {
  if (reply.status == ReplyStatus::kRefused) return is_final(reply.reason);
  return reply.status == ReplyStatus::kAcknowledged || reply.log_index != LogIndex();
}

bool is_refused(const ClientAttempt* attempt) {
  return attempt->reply && attempt->reply->status == ReplyStatus::kRefused;
}

LogIndex get_log_index(const ClientAttempt& attempt) {
  return attempt.reply ? attempt.reply->log_index : LogIndex();
}

/// True for what the cluster logs by itself: the show of `cuelock init`, service changes, anchors
/// and coalesced levels.
bool is_automatic(const LoggedRequest& logged) {
  const Request& request = logged.stamped.request;
  if (const auto* cue = std::get_if<Cue>(&request.command)) {
    return std::ranges::all_of(
        cue->actions, [](const Action& action) { return action.type == ActionType::kLevel; });
  }
  if (logged.has_command<ShowPart>()) return logged.position.term == Term();
  return (logged.has_command<ServiceChange>() && request.request_id.empty()) ||
         has_verb(request, [](TransportVerb verb) { return verb == TransportVerb::kAnchor; });
}

Attempts select_retries(Attempts attempts, const Request& request) {
  std::erase_if(attempts, [&](const ClientAttempt* attempt) {
    return !is_same_request(attempt->request, request);
  });
  return attempts;
}

/// The surface groups of each loaded show, by the index of its last part.
using GroupHistory = std::map<LogIndex, std::vector<SurfaceGroup>>;

GroupHistory collect_groups(const LogInterpreter& interpreter) {
  GroupHistory history{{LogIndex(), {}}};
  std::vector<SurfaceGroup> groups;
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const auto* part = std::get_if<ShowPart>(&logged.stamped.request.command);
    if (part == nullptr || logged.refused) continue;
    if (part->part_index == 0) groups = part->fragment.surface_groups;
    if (part->is_last) history[index] = groups;
  }
  return history;
}

/// Whether each group in `logged` has the surfaces that it had in the show loaded at its index.
bool has_expanded_groups(const LoggedRequest& logged, const GroupHistory& groups) {
  auto expected = logged.stamped.request;
  return expand_groups(expected, std::prev(groups.upper_bound(logged.position.index))->second) &&
         expected == logged.stamped.request;
}

/// How the log contradicts the acknowledgement `reply`, or nothing if it agrees.
std::optional<std::string> find_contradiction(const Request& request, const Reply& reply,
                                              const LogInterpreter& interpreter,
                                              const GroupHistory& groups) {
  const LoggedRequest* logged = interpreter.find_request(reply.log_index);
  if (logged == nullptr) return "has no request there";
  const StampedRequest& stamped = logged->stamped;
  if (!is_same_request(request, stamped.request) || !has_expanded_groups(*logged, groups))
    return "has a different request there";
  if (!interpreter.has_run(*logged)) return "shows that it was refused or never released";
  if (!logged->is_timed()) return std::nullopt;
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
  const auto operations = logged->get_operations();
  if (!operations.empty() &&
      (reply.list != operations[0].list || reply.cue_number != operations[0].cue_number)) {
    return fmt::format("has list {:?} and cue_number {:?}", operations[0].list,
                       operations[0].cue_number);
  }
  return std::nullopt;
}

class HistoryChecker {
 public:
  HistoryChecker(const ClientHistory& history, const LogInterpreter& interpreter,
                 VerificationReport& report)
      : history_(history), interpreter_(interpreter), report_(report) {
    for (const auto& [index, logged] : interpreter.get_requests()) {
      requests_by_id_.emplace(logged.stamped.request.request_id, &logged);
    }
  }

  /// `attempts` are those of one request.
  void check_attempts(const Attempts& attempts, LogIndex majority_index) {
    for (const ClientAttempt* attempt : attempts) {
      if (attempt->reply && attempt->reply->status == ReplyStatus::kAcknowledged) {
        check_acknowledgement(attempt->request, *attempt->reply, majority_index);
      }
    }
    check_final_replies(attempts);
    for (std::size_t index = 0; index < history_.cut_offs.size(); ++index) {
      check_cut_off(attempts, index);
    }
  }

  void check_acknowledgement(const Request& request, const Reply& reply, LogIndex majority_index) {
    if (const auto contradiction = find_contradiction(request, reply, interpreter_, groups_)) {
      report_.add_violation(
          Check::kAcknowledgementDiffersFromLog,
          "request {:?} was acknowledged for frame {} at index {}, but the log {}",
          request.request_id, reply.assigned_frame.value, reply.log_index.value, *contradiction);
    } else if (!interpreter_.find_request(reply.log_index)->is_timed() &&
               reply.log_index > majority_index) {
      // For other requests an Outcome shows the acknowledgement, so the log checks cover them.
      report_.add_violation(Check::kAcknowledgedWithoutMajority,
                            "request {:?} is not on a majority of the voters' disks",
                            request.request_id);
    }
  }

  void check_final_replies(const Attempts& attempts) {
    std::map<std::int64_t, const ClientAttempt*> first_by_scope;
    for (const ClientAttempt* attempt : attempts) {
      if (!attempt->reply || !is_final_reply(*attempt->reply)) continue;
      const auto* first =
          first_by_scope.try_emplace(find_scope(attempt->request, *attempt->reply), attempt)
              .first->second;
      if (attempt->reply != first->reply) {
        report_.add_violation(Check::kFinalRepliesDiffer,
                              "voter-{} and voter-{} gave different final replies to request {:?}",
                              first->voter.value, attempt->voter.value,
                              attempt->request.request_id);
      }
    }
  }

  /// A cut-off voter may repeat the acknowledgement of a request that the majority received.
  void check_cut_off(const Attempts& attempts, std::size_t cut_off_index) {
    const CutOff& cut_off = history_.cut_offs[cut_off_index];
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
      report_.history.exercised_cut_offs.insert(cut_off_index);
      if (attempt->reply->status == ReplyStatus::kAcknowledged) {
        report_.add_violation(Check::kAcknowledgedWhileCutOff,
                              "voter-{} acknowledged the new request {:?} while it was cut off",
                              attempt->voter.value, attempt->request.request_id);
      }
    }
  }

  /// `logged` has run, and `attempts` are its known attempts.
  void check_origin(const LoggedRequest& logged, const Attempts& attempts) {
    const Request& request = logged.stamped.request;
    const auto is_finally_refused = [&](const ClientAttempt* attempt) {
      return attempt->reply && is_final_reply(*attempt->reply) && is_refused(attempt) &&
             find_scope(request, *attempt->reply) ==
                 interpreter_.get_request_scope(request, logged.position.index);
    };
    if (history_.complete && (attempts.empty() || !has_expanded_groups(logged, groups_))) {
      report_.add_violation(Check::kUnsentRequestRan, "{} ran, but no client sent it",
                            describe_request(logged));
    } else if (std::ranges::any_of(attempts, is_finally_refused) ||
               (history_.complete && std::ranges::all_of(attempts, is_refused))) {
      report_.add_violation(Check::kRefusedRequestRan, "{} ran, but its client got a refusal",
                            describe_request(logged));
    } else if (history_.complete && ++run_counts_[attempts[0]] >
                                        std::ranges::count_if(attempts, std::not_fn(is_refused))) {
      report_.add_violation(Check::kRequestRanTwice,
                            "{} ran in more performances than it was sent in",
                            describe_request(logged));
    }
  }

 private:
  /// The scope of request ids in which the final `reply` was decided.
  [[nodiscard]] std::int64_t find_scope(const Request& request, const Reply& reply) const {
    LogIndex index = reply.log_index;
    if (reply.reason == RefusalReason::kRequestIdReused) {
      // That refusal is not logged. Its cause is another request with the same id.
      for (auto [entry, end] = requests_by_id_.equal_range(request.request_id); entry != end;
           ++entry) {
        const LoggedRequest& logged = *entry->second;
        index = logged.position.index;
        if (is_same_request(request, logged.stamped.request)) continue;
        return interpreter_.get_request_scope(logged.stamped.request, index);
      }
    }
    return interpreter_.get_request_scope(request, index);
  }

  const ClientHistory& history_;
  const LogInterpreter& interpreter_;
  VerificationReport& report_;
  GroupHistory groups_ = collect_groups(interpreter_);
  std::multimap<std::string_view, const LoggedRequest*> requests_by_id_;
  /// By the first attempt of a request.
  std::map<const ClientAttempt*, std::int64_t> run_counts_;
};

}  // namespace

void check_history(const ClientHistory& history, const LogInterpreter& interpreter,
                   LogIndex majority_index, VerificationReport& report) {
  HistoryChecker checker(history, interpreter, report);
  std::map<std::string_view, Attempts> attempts_by_id;
  for (const ClientAttempt& attempt : history.attempts) {
    attempts_by_id[attempt.request.request_id].push_back(&attempt);
  }
  // An attempt without a log index belongs to the performance of the last one that had an index.
  std::map<LocalTime, LogIndex> indexes_by_time{{LocalTime::min(), LogIndex()}};
  for (const ClientAttempt& attempt : history.attempts) {
    if (get_log_index(attempt) != LogIndex())
      indexes_by_time[attempt.sent_at] = get_log_index(attempt);
  }
  const auto is_selected = [&](const ClientAttempt* attempt) {
    const LogIndex index = get_log_index(*attempt);
    return report.is_selected(
        index != LogIndex() ? index
                            : std::prev(indexes_by_time.upper_bound(attempt->sent_at))->second);
  };
  for (const auto& [request_id, attempts] : attempts_by_id) {
    for (Attempts remaining = attempts; !remaining.empty();) {
      const Attempts retries = select_retries(remaining, remaining[0]->request);
      std::erase_if(remaining, [&](const auto* attempt) {
        return std::ranges::binary_search(retries, attempt);
      });
      const auto selected_count = std::ranges::count_if(retries, is_selected);
      report.history.attempt_count += selected_count;
      if (selected_count > 1) ++report.history.retried_request_count;
      if (selected_count > 0) checker.check_attempts(retries, majority_index);
    }
  }
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const Request& request = logged.stamped.request;
    if (interpreter.has_run(logged) && !is_automatic(logged) && report.is_selected(index)) {
      checker.check_origin(logged, select_retries(attempts_by_id[request.request_id], request));
    }
  }
}

}  // namespace cuelock::verify
