#include "verify/log_interpreter.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "wire/operation_codec.h"

namespace cuelock::verify {

std::span<const ResolvedOperation> LoggedRequest::get_operations() const {
  if (!stamped.resolution) return {};
  return stamped.resolution->operations;
}

std::string describe_request(const LoggedRequest& logged) {
  return fmt::format("request {:?} at index {}", logged.stamped.request.request_id,
                     logged.position.index.value);
}

ReleaseStep LogInterpreter::release_entries(LogIndex index) {
  if (index <= release_index_) return {};
  if (index > log_.get_last_index()) {
    report_.add_violation(Check::kReleasedEntryLost,
                          "the sink released index {}, but the most up-to-date log ends at {}",
                          index.value, log_.get_last_index().value);
  }
  apply_entries(std::min(index, log_.get_last_index()));

  ReleaseStep step{.revoked = std::exchange(revoked_, false)};
  for (auto entry = requests_.upper_bound(release_index_); entry != requests_.end(); ++entry) {
    const LoggedRequest& logged = entry->second;
    if (!logged.refused && logged.is_timed()) step.requests.push_back(&logged);
  }
  release_index_ = index;
  revocable_index_ = {};
  return step;
}

const LoggedRequest* LogInterpreter::find_request(LogIndex index) const {
  const auto entry = requests_.find(index);
  return entry == requests_.end() ? nullptr : &entry->second;
}

std::int64_t LogInterpreter::get_request_scope(const Request& request, LogIndex index) const {
  if (has_verb(request, changes_performance)) return kPermanentScope;
  return std::ranges::lower_bound(scope_starts_, index) - scope_starts_.begin();
}

bool LogInterpreter::has_run(const LoggedRequest& logged) const {
  return !logged.refused && (logged.position.index <= release_index_ || !logged.is_timed());
}

bool LogInterpreter::is_cancelled(const LoggedRequest& logged) const {
  const auto executes_earlier = [&](LogIndex index) {
    const LoggedRequest& panic = requests_.at(index);
    return has_run(panic) && panic.stamped.assigned_frame < logged.stamped.assigned_frame;
  };
  return std::ranges::any_of(logged.cancels,
                             [&](LogIndex cancel) { return has_run(requests_.at(cancel)); }) ||
         std::any_of(std::ranges::upper_bound(panic_indexes_, logged.position.index),
                     panic_indexes_.end(), executes_earlier);
}

bool LogInterpreter::is_executable(const LoggedRequest& logged) const {
  return logged.is_timed() && !logged.has_command<Cancel>() && has_run(logged) &&
         !is_cancelled(logged);
}

void LogInterpreter::apply_entries(LogIndex last_index) {
  while (applied_index_ < last_index) {
    const Operation operation = decode_entry(log_.get_entry(++applied_index_));
    std::visit(Overloaded{
                   [&](const StampedRequest& stamped) { add_request(stamped, std::nullopt); },
                   [&](const RefusedRequest& refused) {
                     add_request(refused.stamped, refused.refusal.reason);
                   },
                   [&](const Reschedule& reschedule) { apply_reschedule(reschedule); },
                   [&](const Outcome& outcome) { apply_outcome(outcome); },
                   [&](const HostAssignment& assignment) {
                     last_assignment_indexes_[assignment.node] = applied_index_;
                   },
                   [](const auto& /*operation without effect on requests*/) {},
               },
               operation);
  }
}

void LogInterpreter::add_request(StampedRequest stamped, std::optional<RefusalReason> refusal) {
  LoggedRequest logged{log_.get_position(applied_index_), std::move(stamped), refusal.has_value()};
  logged.first_assigned_frame = logged.stamped.assigned_frame;
  logged.refusal_reason = refusal.value_or(RefusalReason::kNone);
  if (!media_indexes_.empty()) logged.media_index = media_indexes_.back();
  if (!refusal) {
    const Request& request = logged.stamped.request;
    if (logged.has_command<MediaSwitch>()) media_indexes_.push_back(applied_index_);
    if (has_verb(request, changes_performance)) performance_changes_.push_back(applied_index_);
    if (has_verb(request, is_panic)) panic_indexes_.push_back(applied_index_);
  }
  const auto target = requests_.find(logged.stamped.target_index);
  if (logged.has_command<Cancel>() && target != requests_.end()) {
    target->second.cancels.push_back(applied_index_);
  }
  requests_.emplace(applied_index_, std::move(logged));
}

void LogInterpreter::apply_reschedule(const Reschedule& reschedule) {
  for (auto entry = requests_.upper_bound(logged_release_index_);
       entry != requests_.end() && entry->first <= reschedule.release_index; ++entry)
    entry->second.is_kept = reschedule.sinks ? entry->first > reschedule.sinks->release.index
                                             : reschedule.is_release_unknown;
  if (reschedule.sinks)
    sink_rounds_.push_back({applied_index_, reschedule.decision_frame, *reschedule.sinks});
  for (auto entry = requests_.upper_bound(reschedule.release_index); entry != requests_.end();
       ++entry) {
    auto& [index, logged] = *entry;
    if (logged.refused || !logged.is_timed()) continue;
    StampedRequest& stamped = logged.stamped;
    const Refusal* refusal = reschedule.find_refusal(index);
    logged.refused = refusal != nullptr;
    if (logged.refused || stamped.assigned_frame < reschedule.frame)
      check_revocation(logged, reschedule);
    if (refusal != nullptr) {
      logged.refusal_reason = refusal->reason;
      logged.refusal_index = applied_index_;
      std::erase(media_indexes_, index);
      std::erase(performance_changes_, index);
      continue;
    }
    stamped.assigned_frame = std::max(stamped.assigned_frame, reschedule.frame);
    stamped.skipped_surfaces =
        stamped.skipped_surfaces | (reschedule.out_of_service & stamped.get_addressed_surfaces());
  }
  logged_release_index_ = std::max(logged_release_index_, reschedule.release_index);
}

void LogInterpreter::apply_outcome(const Outcome& outcome) {
  for (auto entry = requests_.upper_bound(decided_index_);
       entry != requests_.end() && entry->first <= outcome.last_index; ++entry) {
    auto& [index, logged] = *entry;
    logged.acknowledged =
        !logged.refused &&
        !std::ranges::binary_search(outcome.unconfirmed_cues, index, {}, &UnconfirmedCue::index);
    if (std::ranges::binary_search(performance_changes_, index)) {
      scope_starts_.push_back(applied_index_);
    }
  }
  decided_index_ = std::max(decided_index_, outcome.last_index);
  logged_release_index_ = std::max(logged_release_index_, outcome.last_index);
}

void LogInterpreter::check_revocation(const LoggedRequest& changed, const Reschedule& reschedule) {
  const LogIndex index = changed.position.index;
  if (index > std::max(release_index_, logged_release_index_)) return;
  revoked_ = true;
  if (index > logged_release_index_ && index <= revocable_index_ &&
      reschedule.decision_frame == ShowFrame()) {
    ++report_.cues.revoked_count;
  } else {
    report_.add_violation(Check::kReleaseRevoked,
                          "{} was released, then moved or refused by the entry at index {}",
                          describe_request(changed), applied_index_.value);
  }
}

}  // namespace cuelock::verify
