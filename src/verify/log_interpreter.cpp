#include "verify/log_interpreter.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "wire/operation_codec.h"

namespace cuelock::verify {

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
    if (!logged.refused && !logged.has_command<ServiceChange>()) step.requests.push_back(&logged);
  }
  release_index_ = index;
  revocable_index_ = {};
  return step;
}

const LoggedRequest* LogInterpreter::find_request(LogIndex index) const {
  const auto entry = requests_.find(index);
  return entry == requests_.end() ? nullptr : &entry->second;
}

bool LogInterpreter::has_run(const LoggedRequest& logged) const {
  return !logged.refused &&
         (logged.position.index <= release_index_ || logged.has_command<ServiceChange>());
}

bool LogInterpreter::is_cancelled(const LoggedRequest& logged) const {
  return std::ranges::any_of(logged.cancels,
                             [&](LogIndex cancel) { return has_run(requests_.at(cancel)); });
}

bool LogInterpreter::is_executable(const LoggedRequest& logged) const {
  return (logged.has_command<Cue>() || logged.has_command<MediaSwitch>()) && has_run(logged) &&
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
                   [](const auto& /*operation without effect on requests*/) {},
               },
               operation);
  }
}

void LogInterpreter::add_request(StampedRequest stamped, std::optional<RefusalReason> refusal) {
  LoggedRequest logged{log_.get_position(applied_index_), std::move(stamped), refusal.has_value()};
  logged.initial_refusal = refusal.value_or(RefusalReason::kNone);
  if (!media_indexes_.empty()) logged.media_index = media_indexes_.back();
  if (logged.has_command<MediaSwitch>() && !refusal) media_indexes_.push_back(applied_index_);
  const auto target = requests_.find(logged.stamped.target_index);
  if (logged.has_command<Cancel>() && target != requests_.end()) {
    target->second.cancels.push_back(applied_index_);
  }
  requests_.emplace(applied_index_, std::move(logged));
}

void LogInterpreter::apply_reschedule(const Reschedule& reschedule) {
  for (auto entry = requests_.upper_bound(reschedule.release_index); entry != requests_.end();
       ++entry) {
    auto& [index, logged] = *entry;
    if (logged.refused || logged.has_command<ServiceChange>()) continue;
    StampedRequest& stamped = logged.stamped;
    logged.refused =
        std::ranges::binary_search(reschedule.refused_entries, index, {}, &RefusedEntry::index);
    if (logged.refused || stamped.assigned_frame < reschedule.frame) check_revocation(logged);
    if (logged.refused) {
      std::erase(media_indexes_, index);
      continue;
    }
    stamped.assigned_frame = std::max(stamped.assigned_frame, reschedule.frame);
    stamped.skipped_surfaces = stamped.skipped_surfaces | (reschedule.out_of_service &
                                                           get_addressed_surfaces(stamped.request));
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
  }
  decided_index_ = std::max(decided_index_, outcome.last_index);
  logged_release_index_ = std::max(logged_release_index_, outcome.last_index);
}

void LogInterpreter::check_revocation(const LoggedRequest& changed) {
  const LogIndex index = changed.position.index;
  if (index > std::max(release_index_, logged_release_index_)) return;
  revoked_ = true;
  if (index > logged_release_index_ && index <= revocable_index_) {
    ++report_.cues.revoked_count;
  } else {
    report_.add_violation(Check::kReleaseRevoked,
                          "{} was released, then moved or refused by the entry at index {}",
                          describe_request(changed), applied_index_.value);
  }
}

}  // namespace cuelock::verify
