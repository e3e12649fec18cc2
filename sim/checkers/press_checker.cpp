#include "sim/checkers/press_checker.h"

#include "sim/checkers/timing_checker.h"

namespace cuelock::sim {
namespace {

constexpr Duration kMaxCopyDelay = 500ms;
constexpr Duration kMaxDoublePressDelay = 100ms;

bool is_plain_go(const Request& request) {
  const auto* command = std::get_if<TransportCommand>(&request.command);
  return command != nullptr && command->operations.size() == 1 &&
         command->operations[0].verb == TransportVerb::kGo &&
         command->operations[0].cue_number.empty();
}

Duration measure_distance(const Attempt& first, const Attempt& second) {
  return std::chrono::abs(second.sent_at - first.sent_at);
}

}  // namespace

PressChecker::PressChecker(Cluster& cluster)
    : cluster_(cluster), tolerance_(2 * cluster.get_rig().frame_rate.get_period()) {
  cluster.add_observer(*this);
}

void PressChecker::observe_request(const Attempt& attempt) {
  first_send_times_.try_emplace(attempt.request.request_id, attempt.sent_at);
}

void PressChecker::observe_reply(const Attempt& attempt) {
  if (attempt.reply->log_index == LogIndex()) return;
  Press press{attempt, cluster_.get_fault_end()};
  // Only a fault lets an attempt be logged without an answer.
  if (const auto first = first_send_times_.extract(attempt.request.request_id);
      first && first.mapped() < press.fault_end + kRecoveryTimeout)
    press.attempt.sent_at = std::min(attempt.sent_at, first.mapped());
  auto& earliest = presses_.try_emplace(attempt.reply->log_index, press).first->second;
  if (attempt.sent_at < earliest.attempt.sent_at) earliest = press;
}

void PressChecker::check_log(const verify::LogInterpreter& interpreter,
                             const std::map<LogIndex, Show>& shows) const {
  std::map<std::string_view, const Press*> last_runs;
  for (const auto& [index, press] : presses_) {
    const auto* logged = interpreter.find_request(index);
    if (logged == nullptr) continue;
    const auto& attempt = press.attempt;
    if (attempt.reply->reason == RefusalReason::kDuplicateGo) {
      const auto original = presses_.find(logged->stamped.target_index);
      if (original != presses_.end()) check_refusal(press, original->second);
    }
    if (attempt.reply->status != ReplyStatus::kAcknowledged) continue;
    const auto* last_run = std::exchange(last_runs[attempt.request.request_id], &press);
    if (last_run != nullptr && is_fault_free(*last_run, press) &&
        last_run->attempt.request == attempt.request &&
        measure_distance(last_run->attempt, attempt) < kRetryWindow - tolerance_)
      throw Violation("request {} ran again within its retry window", attempt.request.request_id);
    if (!is_plain_go(attempt.request)) continue;
    // Each console's earlier presses could be the originals of the other's, so none may be recent.
    std::vector<const Press*> recent;
    const auto start = attempt.sent_at - (2 * (kMaxCopyDelay + tolerance_));
    for (auto other = std::make_reverse_iterator(presses_.find(index));
         other != presses_.rend() && other->second.attempt.replied_at >= start; ++other) {
      // A cue of this console may have undone the original.
      const auto& request = other->second.attempt.request;
      if (std::holds_alternative<TransportCommand>(request.command) ||
          request.console == attempt.request.console)
        recent.push_back(&other->second);
    }
    if (recent.size() == 1)
      check_pair(*recent[0], press, std::prev(shows.upper_bound(index))->second);
  }
}

bool PressChecker::is_fault_free(const Press& first, const Press& second) {
  return std::max(first.fault_end, second.fault_end) + kRecoveryTimeout <=
         std::min(first.attempt.sent_at, second.attempt.sent_at);
}

void PressChecker::check_refusal(const Press& duplicate, const Press& original) const {
  const auto distance = measure_distance(original.attempt, duplicate.attempt);
  // A double press may follow its console's copy.
  if (original.attempt.reply->log_index >= duplicate.attempt.reply->log_index ||
      original.attempt.reply->reason == RefusalReason::kDuplicateGo ||
      (is_fault_free(original, duplicate) &&
       distance > kMaxCopyDelay + kMaxDoublePressDelay + tolerance_)) {
    throw Violation("request {} is no duplicate of request {}, which was sent {} ms apart",
                    duplicate.attempt.request.request_id, original.attempt.request.request_id,
                    distance / 1ms);
  }
}

void PressChecker::check_pair(const Press& first, const Press& second, const Show& show) const {
  const auto& original = first.attempt;
  const auto& copy = second.attempt;
  const auto has_both_consoles = [&](const ConsoleGroup& group) {
    return std::ranges::count(group.consoles, original.request.console) > 0 &&
           std::ranges::count(group.consoles, copy.request.console) > 0;
  };
  if (copy.request.console != original.request.console &&
      std::ranges::any_of(show.console_groups, has_both_consoles) &&
      is_plain_go(original.request) && original.reply->status == ReplyStatus::kAcknowledged &&
      original.reply->list == copy.reply->list && is_fault_free(first, second) &&
      measure_distance(original, copy) <= kMaxCopyDelay - tolerance_) {
    throw Violation("one GO of a console group fired twice, as requests {} and {}",
                    original.request.request_id, copy.request.request_id);
  }
}

}  // namespace cuelock::sim
