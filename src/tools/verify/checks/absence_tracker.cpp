#include "verify/checks/absence_tracker.h"

#include "wire/operation_codec.h"

namespace cuelock::verify {

AbsenceTracker::AbsenceTracker(const Rig& rig, const Log& log)
    : all_surfaces_(rig.get_all_surfaces()), absent_(all_surfaces_ - rig.get_initial_surfaces()) {
  if (rig.revision == 0) return;
  for (LogIndex index(1); index <= log.get_last_index(); ++index) {
    const auto& entry = log.get_entry(index);
    if (affects_timeline(entry)) continue;
    const Operation operation = decode_entry(entry);
    const auto* stamped = std::get_if<StampedRequest>(&operation);
    if (stamped == nullptr) continue;
    if (const auto* change = std::get_if<RigChange>(&stamped->request.command))
      changes_.emplace_back(stamped->received_frame, *change);
  }
}

SurfaceSet AbsenceTracker::advance_to(ShowFrame tick) {
  for (; !changes_.empty() && changes_.front().first <= tick; changes_.pop_front()) {
    const RigChange& change = changes_.front().second;
    joining_ = joining_ | absent_;
    absent_ = (absent_ - SurfaceSet::make_prefix(change.surface_count)) | change.absent_surfaces;
  }
  return (absent_ | joining_) & all_surfaces_;
}

}  // namespace cuelock::verify
