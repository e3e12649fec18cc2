#include "timeline/pending_requests.h"

#include <algorithm>

namespace cuelock {

std::vector<RefusedRequest> apply_reschedule(PendingRequests& requests,
                                             const Reschedule& reschedule, LogIndex index) {
  std::vector<RefusedRequest> refused_requests;
  for (auto& [position, stamped, reschedule_index] : std::exchange(requests, {})) {
    const auto refused = std::ranges::lower_bound(reschedule.refused_entries, position.index, {},
                                                  &RefusedEntry::index);
    if (refused != reschedule.refused_entries.end() && refused->index == position.index) {
      refused_requests.push_back({std::move(stamped), refused->refusal});
      continue;
    }
    if (position.index > reschedule.release_index) {
      reschedule_index = index;
      stamped.assigned_frame = std::max(stamped.assigned_frame, reschedule.frame);
      stamped.skipped_surfaces =
          stamped.skipped_surfaces |
          (get_addressed_surfaces(stamped.request) & reschedule.out_of_service);
    }
    requests.push_back({position, std::move(stamped), reschedule_index});
  }
  return refused_requests;
}

}  // namespace cuelock
