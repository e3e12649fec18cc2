#include "sink/release_rule.h"

#include <algorithm>

#include "model/hold_rule.h"

namespace cuelock {
namespace {

/// The last index that fits one datagram with everything that `surface` has not held.
LogIndex find_last_fitting_index(SurfaceId surface, const ReleaseInputs& inputs) {
  const auto* process = inputs.surfaces.players.find_leading_process(surface);
  if (process == nullptr || inputs.surfaces.unheld_entries == nullptr) return {};
  const auto* projector =
      inputs.surfaces.unheld_entries->find_projector(*process, inputs.request.limit);
  return projector != nullptr ? projector->get_last().index : LogIndex();
}

/// By surface, the highest index up to `last` that can be released without spoiling its picture.
std::vector<LogIndex> find_permitted_indexes(LogIndex last, const ReleaseInputs& inputs) {
  const auto all_surfaces = inputs.rig.get_all_surfaces() - inputs.surfaces.unserved;
  const auto exempt_surfaces = inputs.surfaces.dark | inputs.request.out_of_service;
  std::vector<LogIndex> held(inputs.rig.surfaces.size());
  SurfaceSet lagging;
  all_surfaces.visit_members([&](SurfaceId surface) {
    held[surface.value] = inputs.surfaces.players.get_held_index(surface, inputs.request.limit);
    if (held[surface.value] < last) lagging.insert(surface);
  });

  // A burst is judged again with every report, so the entries that all surfaces hold are skipped.
  LogIndex lowest_held;
  const auto find_lowest_held = [&] {
    lowest_held = last;
    lagging.visit_members(
        [&](SurfaceId surface) { lowest_held = std::min(lowest_held, held[surface.value]); });
  };
  find_lowest_held();
  std::vector permitted(held.size(), last);
  for (const auto& pending : inputs.unreleased) {
    if (pending.key.index > last || lagging.empty()) break;
    if (pending.stamp_index <= lowest_held) continue;
    const auto previous_lagging = lagging;
    const auto required = pending.get_required_surfaces();
    const auto listed =
        pending.stamped ? find_hold_surfaces(*pending.stamped, all_surfaces) : all_surfaces;
    const auto holders =
        (listed - exempt_surfaces) | (required - (inputs.surfaces.ready - exempt_surfaces));
    (holders & lagging).visit_members([&](SurfaceId surface) {
      if (held[surface.value] >= pending.stamp_index) return;
      permitted[surface.value] = pending.key.index - 1;
      lagging.erase(surface);
    });
    if (lagging != previous_lagging) find_lowest_held();
  }

  // Every cue changes `cue_sequence` on every surface, so each must have or get the entries. Some
  // player must have them already, or a sink that restarts without its disk could not fetch them.
  const auto highest_held = inputs.surfaces.has_second_copy ? last : std::ranges::max(held);
  (all_surfaces - exempt_surfaces).visit_members([&](SurfaceId surface) {
    auto& index = permitted[surface.value];
    index = std::min(index, highest_held);
    if (held[surface.value] < index)
      index = std::clamp(find_last_fitting_index(surface, inputs), held[surface.value], index);
  });
  return permitted;
}

}  // namespace

ReleaseDecision decide_release(const ReleaseInputs& inputs) {
  const auto& request = inputs.request;
  const auto minimum = std::max(inputs.release_index + 1, request.reschedule_index);
  if (request.sink_incarnation != inputs.sink_incarnation || request.limit.index < minimum ||
      !inputs.log.contains(request.limit)) {
    return {};
  }

  auto last = request.limit.index;
  const auto first_open_frame = inputs.rig.get_first_open_frame(inputs.now);
  for (const auto& pending : inputs.unreleased) {
    if (pending.key.frame < first_open_frame) last = std::min(last, pending.key.index - 1);
  }
  if (last < minimum) return {};

  const auto permitted = find_permitted_indexes(last, inputs);
  ReleaseDecision decision{inputs.log.find_last_timed(minimum - 1, std::ranges::min(permitted))};
  const auto release_index = decision.position ? decision.position->index : inputs.release_index;
  auto blocked_index = last;
  for (const auto& pending : inputs.unreleased) {
    const auto [frame, index] = pending.key;
    if (index <= release_index || index > last || frame > decision.blocked_frame.value_or(frame))
      continue;
    decision.blocked_frame = frame;
    blocked_index = std::max(index, minimum);
  }
  for (SurfaceId surface; surface.value < permitted.size(); ++surface) {
    if (permitted[surface.value] < blocked_index) decision.blocking_surfaces.insert(surface);
  }
  return decision;
}

}  // namespace cuelock
