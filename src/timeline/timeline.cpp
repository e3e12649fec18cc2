#include "timeline/timeline.h"

#include "base/invariant.h"
#include "wire/operation_codec.h"

namespace cuelock {

Timeline::Timeline(NodeContext& context, const Log& log, std::optional<SurfaceId> surface,
                   ReleaseObserver observer)
    : context_(context),
      log_(log),
      surface_(surface),
      observer_(std::move(observer)),
      schedule_(context.rig, surface) {}

void Timeline::follow_log(LogIndex release_index) {
  if (release_index < release_index_ || !log_.contains(final_position_)) {
    rebuild_state(release_index);
    return;
  }
  if (!log_.contains(read_position_)) {
    unreleased_.clear();
    declarations_.clear();
    read_position_ = final_position_;
  }
  read_log(release_index);
  if (rebuild_index_ && release_index >= *rebuild_index_) rebuild_state(release_index);
}

const CueSchedule& Timeline::advance_to(ShowFrame frame) {
  if (!schedule_.advance_to(frame)) {
    rebuild_state(release_index_);
    CUELOCK_INVARIANT(schedule_.advance_to(frame));
  }
  return schedule_;
}

void Timeline::read_log(LogIndex release_index) {
  release_index_ = release_index;
  read_entries(release_index);
  finalize_requests(release_index);
  for (; !declarations_.empty() && declarations_.front().index <= release_index;
       declarations_.pop_front()) {
    if (!declarations_.front().is_reschedule) decided_index_ = declarations_.front().release_index;
  }
  // A release between a Reschedule and its `release_index` is one that the sink lost in a power
  // failure. The next release shows whether that Reschedule stands.
  for (const auto& declaration : declarations_) {
    if (declaration.is_reschedule && declaration.release_index < release_index) {
      request_rebuild(release_index + 1);
    }
  }
  read_entries(log_.get_last_index());
}

void Timeline::read_entries(LogIndex last) {
  const auto own_mask = surface_ ? SurfaceSet{*surface_}.get_mask() : UINT64_MAX;
  while (read_position_.index < last) {
    read_position_ = log_.get_position(read_position_.index + 1);
    const auto index = read_position_.index;
    const auto& entry = log_.get_entry(index);
    if (entry.summary.surface_mask != 0 && (entry.summary.surface_mask & own_mask) == 0) {
      unreleased_.emplace_back(read_position_, entry.summary.frame);
      continue;
    }
    const auto operation = decode_entry(entry);
    if (const auto* stamped = std::get_if<StampedRequest>(&operation)) {
      if (entry.timed) unreleased_.emplace_back(read_position_, *stamped, surface_);
    } else if (const auto* reschedule = std::get_if<Reschedule>(&operation)) {
      if (reschedule->release_index < final_position_.index) request_rebuild(index);
      finalize_requests(reschedule->release_index);
      apply_reschedule(*reschedule);
      declarations_.push_back({index, reschedule->release_index, true});
    } else if (const auto* outcome = std::get_if<Outcome>(&operation)) {
      finalize_requests(outcome->last_index);
      declarations_.push_back({index, outcome->last_index, false});
    }
  }
}

void Timeline::apply_reschedule(const Reschedule& reschedule) {
  std::erase_if(unreleased_, [&](const TimedRequest& request) {
    return reschedule.find_refusal(request.key.index) != nullptr;
  });
  for (auto& request : unreleased_) {
    request.key.frame = std::max(request.key.frame, reschedule.frame);
    request.required_surfaces = request.required_surfaces - reschedule.out_of_service;
    request.stamp_index = read_position_.index;
  }
}

void Timeline::finalize_requests(LogIndex last) {
  if (last <= final_position_.index) return;
  final_position_ = log_.get_position(last);
  auto request = unreleased_.begin();
  for (; request != unreleased_.end() && request->key.index <= last; ++request) {
    if (observer_) observer_(*request);
    if (!schedule_.add_request(std::move(*request))) request_rebuild(LogIndex());
  }
  unreleased_.erase(unreleased_.begin(), request);
}

void Timeline::request_rebuild(LogIndex release_index) {
  rebuild_index_ = std::min(release_index, rebuild_index_.value_or(release_index));
}

void Timeline::rebuild_state(LogIndex release_index) {
  context_.record_event("timeline_rebuilt");
  schedule_ = CueSchedule(context_.rig, surface_);
  unreleased_.clear();
  declarations_.clear();
  read_position_ = final_position_ = {};
  decided_index_ = {};
  rebuild_index_.reset();
  read_log(release_index);
}

}  // namespace cuelock
