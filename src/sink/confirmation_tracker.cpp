#include "sink/confirmation_tracker.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxReportedCueCount = 64;

}  // namespace

void ConfirmationTracker::add_request(const TimedRequest& request) {
  const auto surfaces = request.get_required_surfaces();
  if (!surfaces.empty())
    open_cues_.insert_or_assign(open_cues_.end(), request.key.index,
                                OpenCue{request.key.frame, request.stamp_index, surfaces});
}

void ConfirmationTracker::add_release(LogIndex index) {
  releases_.insert(index);
}

SurfaceSet ConfirmationTracker::get_missing_surfaces() const {
  SurfaceSet missing;
  for (const auto& [index, cue] : open_cues_) missing = missing | cue.missing_surfaces;
  return missing;
}

void ConfirmationTracker::confirm_adoption(SurfaceId surface, LogIndex release_index,
                                           ShowFrame first_frame) {
  adoptions_[{release_index, first_frame}].insert(surface);
}

void ConfirmationTracker::apply_adoptions() {
  for (const auto& [adoption, surfaces] : std::exchange(adoptions_, {})) {
    const auto [release_index, first_frame] = adoption;
    for (auto entry = open_cues_.begin();
         entry != open_cues_.end() && entry->first <= release_index;) {
      auto& [frame, required_release, missing_surfaces] = entry->second;
      if (frame >= first_frame && release_index >= required_release)
        missing_surfaces = missing_surfaces - surfaces;
      entry = missing_surfaces.empty() ? open_cues_.erase(entry) : std::next(entry);
    }
  }
}

void ConfirmationTracker::close_tick(ShowFrame tick, const SurfaceSet& presented,
                                     const SurfaceSet& dark) {
  std::erase_if(open_cues_, [&](const auto& entry) {
    const auto& [index, cue] = entry;
    if (cue.frame > tick && !(cue.missing_surfaces - dark).empty()) return false;
    const auto missing =
        cue.frame == tick ? cue.missing_surfaces - presented : cue.missing_surfaces;
    if (!missing.empty()) unconfirmed_cues_[index] = missing;
    return true;
  });
}

void ConfirmationTracker::forget_decided(LogIndex decided_index) {
  releases_.erase(releases_.begin(), releases_.lower_bound(decided_index));
  open_cues_.erase(open_cues_.begin(), open_cues_.upper_bound(decided_index));
  unconfirmed_cues_.erase(unconfirmed_cues_.begin(), unconfirmed_cues_.upper_bound(decided_index));
}

bool ConfirmationTracker::has_cue_at(ShowFrame frame) const {
  return std::ranges::any_of(open_cues_,
                             [&](const auto& entry) { return entry.second.frame == frame; });
}

Outcome ConfirmationTracker::get_outcome(LogIndex decided_index, LogIndex release_index) const {
  Outcome outcome{.last_index = release_index};
  if (const auto open = open_cues_.upper_bound(decided_index); open != open_cues_.end()) {
    // An Outcome for part of a release would occupy the disks when the rest is confirmed.
    const auto next_release = releases_.lower_bound(open->first);
    outcome.last_index =
        std::min(release_index,
                 next_release == releases_.begin() ? open->first - 1 : *std::prev(next_release));
  }
  for (auto entry = unconfirmed_cues_.upper_bound(decided_index);
       entry != unconfirmed_cues_.end() && entry->first <= outcome.last_index; ++entry) {
    outcome.unconfirmed_cues.push_back({entry->first, entry->second});
    if (outcome.unconfirmed_cues.size() == kMaxReportedCueCount) outcome.last_index = entry->first;
  }
  return outcome;
}

}  // namespace cuelock
