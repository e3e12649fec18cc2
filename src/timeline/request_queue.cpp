#include "timeline/request_queue.h"

#include "base/overloaded.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

LayerAction narrow_action(const Action& action, SurfaceId surface) {
  return {action.type,
          static_cast<std::uint8_t>(action.layer),
          action.loop,
          static_cast<std::uint16_t>(surface.value),
          static_cast<std::uint32_t>(action.asset.value),
          static_cast<std::int32_t>(action.position_frames),
          static_cast<std::int32_t>(action.opacity),
          static_cast<std::int32_t>(action.duration_frames)};
}

}  // namespace

TimedRequest::TimedRequest(LogPosition position, const StampedRequest& stamped,
                           SurfaceRange surfaces)
    : TimedRequest(position, stamped.assigned_frame) {
  required_surfaces = stamped.get_required_surfaces();
  std::visit(
      Overloaded{
          [&](const Cue& cue) {
            for (const auto& action : cue.actions) {
              for (auto surface = surfaces.first; surfaces.contains(surface); ++surface) {
                if (action.surfaces.contains(surface))
                  actions.push_back(narrow_action(action, surface));
              }
            }
          },
          [&](const Cancel&) { cancel_target = {stamped.target_frame, stamped.target_index}; },
          [&](const MediaSwitch& media_switch) {
            media = std::make_shared<const MediaSwitch>(media_switch);
          },
          [](const ServiceChange&) {},
      },
      stamped.request.command);
}

RequestQueue::RequestQueue(SurfaceRange surfaces)
    : surfaces_(surfaces),
      decode_mask_(surfaces.count == 1 ? SurfaceSet{surfaces.first}.get_mask() : UINT64_MAX) {}

std::optional<Operation> RequestQueue::read_entry(const Log& log, LogIndex index) {
  const auto& entry = log.get_entry(index);
  const LogPosition position{entry.term, index};
  if (entry.summary.surface_mask != 0 && (entry.summary.surface_mask & decode_mask_) == 0) {
    requests_.emplace_back(position, entry.summary.frame);
    return std::nullopt;
  }
  auto operation = decode_entry(entry);
  if (const auto* stamped = std::get_if<StampedRequest>(&operation)) {
    if (entry.timed) requests_.emplace_back(position, *stamped, surfaces_);
    return std::nullopt;
  }
  if (const auto* reschedule = std::get_if<Reschedule>(&operation))
    apply_reschedule(*reschedule, index);
  return operation;
}

void RequestQueue::apply_reschedule(const Reschedule& reschedule, LogIndex index) {
  std::erase_if(requests_, [&](const TimedRequest& request) {
    return reschedule.find_refusal(request.key.index) != nullptr;
  });
  for (auto& request : requests_) {
    if (request.key.index <= reschedule.release_index) continue;
    request.key.frame = std::max(request.key.frame, reschedule.frame);
    request.required_surfaces = request.required_surfaces - reschedule.out_of_service;
    request.stamp_index = index;
  }
}

}  // namespace cuelock
