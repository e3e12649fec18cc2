#include "sink/confirmation_tracker.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxReportedCueCount = 64;

}  // namespace

void ConfirmationTracker::add_request(const TimedRequest& request) {
  const auto [frame, index] = request.key;
  if (std::exchange(last_index_, index) >= index) groups_.clear();
  const auto surfaces = request.get_required_surfaces() - unserved_surfaces_;
  if (surfaces.empty()) return;
  // The releases before a restart or a rebuild are unknown, so each of their cues is a group.
  const auto preceding_index = std::min(previous_release_, index - 1);
  auto& group = groups_[{preceding_index, frame}];
  group.required_release = std::max(group.required_release, request.stamp_index);
  group.missing_surfaces = group.missing_surfaces | surfaces;
  group.cues.push_back({index, surfaces});
}

SurfaceSet ConfirmationTracker::get_missing_surfaces() const {
  SurfaceSet missing;
  for (const auto& [key, group] : groups_) missing = missing | group.missing_surfaces;
  return missing;
}

void ConfirmationTracker::confirm_adoption(SurfaceId surface, LogIndex release_index,
                                           ShowFrame first_frame) {
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    auto& [key, group] = *entry;
    if (key.frame >= first_frame && release_index >= group.required_release)
      group.missing_surfaces.erase(surface);
    entry = group.missing_surfaces.empty() ? groups_.erase(entry) : std::next(entry);
  }
}

void ConfirmationTracker::close_tick(ShowFrame tick, const SurfaceSet& presented,
                                     const SurfaceSet& dark) {
  std::erase_if(groups_, [&](const auto& entry) {
    const auto& [key, group] = entry;
    if (key.frame > tick && !(group.missing_surfaces - dark).empty()) return false;
    const auto missing =
        key.frame == tick ? group.missing_surfaces - presented : group.missing_surfaces;
    for (const auto& [index, surfaces] : group.cues) {
      if (!(surfaces & missing).empty()) add_unconfirmed(index, surfaces & missing);
    }
    return true;
  });
}

void ConfirmationTracker::observe_decision(Term term, LogIndex decided_index) {
  const auto generation = term.value >> kGenerationShift;
  if (std::exchange(generation_, generation) != generation) inherited_index_ = reported_index_;
  observe_report(decided_index);
  for (const auto& [index, surfaces] : std::exchange(pending_misses_, {})) {
    if (index > std::max(decided_index, inherited_index_)) add_unconfirmed(index, surfaces);
  }
}

void ConfirmationTracker::record_miss(LogIndex index, const SurfaceSet& surfaces) {
  if (index > reported_index_) {
    add_unconfirmed(index, surfaces);
  } else {
    pending_misses_.push_back({index, surfaces});
  }
}

void ConfirmationTracker::restore_groups_after(const ConfirmationTracker& previous,
                                               LogIndex index) {
  const GroupKey first{index};
  groups_.erase(groups_.lower_bound(first), groups_.end());
  groups_.insert(previous.groups_.lower_bound(first), previous.groups_.end());
}

void ConfirmationTracker::forget_decided(LogIndex decided_index) {
  for (auto entry = groups_.begin();
       entry != groups_.end() && entry->first.preceding_index < decided_index;) {
    entry =
        entry->second.cues.back().index <= decided_index ? groups_.erase(entry) : std::next(entry);
  }
  unconfirmed_cues_.erase(unconfirmed_cues_.begin(), unconfirmed_cues_.upper_bound(decided_index));
}

bool ConfirmationTracker::has_cue_at(ShowFrame frame) const {
  return std::ranges::any_of(groups_,
                             [&](const auto& entry) { return entry.first.frame == frame; });
}

Outcome ConfirmationTracker::get_outcome(LogIndex decided_index, LogIndex release_index) const {
  Outcome outcome{.last_index = release_index};
  for (const auto& [key, group] : groups_) {
    if (group.cues.back().index <= decided_index) continue;
    outcome.last_index = std::min(release_index, key.preceding_index);
    break;
  }
  for (auto entry = unconfirmed_cues_.upper_bound(decided_index);
       entry != unconfirmed_cues_.end() && entry->first <= outcome.last_index; ++entry) {
    outcome.unconfirmed_cues.push_back({entry->first, entry->second});
    if (outcome.unconfirmed_cues.size() == kMaxReportedCueCount) outcome.last_index = entry->first;
  }
  return outcome;
}

}  // namespace cuelock
