#include "timeline/request_queue.h"

#include "wire/operation_codec.h"

namespace cuelock {

std::optional<Declaration> RequestQueue::read_entry(const LogEntry& entry, LogIndex index) {
  if (entry.is_projected_cue()) {
    requests_.push_back({{{entry.cue_frame, index}, entry.term, entry.payload}, index});
    return std::nullopt;
  }
  if (!affects_timeline(entry)) return std::nullopt;
  auto operation = decode_entry(entry);
  if (const auto* reschedule = std::get_if<Reschedule>(&operation)) {
    apply_reschedule(*reschedule, index);
    return Declaration{index, reschedule->release_index};
  }
  if (const auto* outcome = std::get_if<Outcome>(&operation))
    return Declaration{index, outcome->last_index, outcome->settled_frame};
  if (entry.timed)
    requests_.push_back(
        make_timed_request({entry.term, index}, std::get<StampedRequest>(std::move(operation))));
  return std::nullopt;
}

void RequestQueue::apply_reschedule(const Reschedule& reschedule, LogIndex index) {
  std::erase_if(requests_, [&](const TimedRequest& request) {
    return reschedule.find_refusal(request.key.index) != nullptr;
  });
  for (auto& request : requests_) {
    if (request.key.index <= reschedule.release_index) continue;
    request.key.frame = std::max(request.key.frame, reschedule.frame);
    request.stamp_index = index;
    if ((request.get_required_surfaces() & reschedule.out_of_service).empty()) continue;
    auto stamped = std::make_shared<StampedRequest>(*request.stamped);
    stamped->skipped_surfaces = stamped->skipped_surfaces | reschedule.out_of_service;
    request.stamped = std::move(stamped);
  }
}

TimedRequest make_timed_request(LogPosition position, StampedRequest stamped) {
  const CueKey key{stamped.assigned_frame, position.index};
  return {{key, position.term, {}, std::make_shared<StampedRequest>(std::move(stamped))},
          position.index};
}

}  // namespace cuelock
