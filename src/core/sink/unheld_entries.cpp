#include "sink/unheld_entries.h"

namespace cuelock {

const LogProjector* UnheldEntries::find_projector(const PlayerTable::Process& process,
                                                  LogPosition limit) {
  // Another leader's entries may have replaced those that it held in an earlier term.
  const auto held = process.held.term == limit.term ? process.held : process.release;
  auto last = limit.index;
  const auto& log = feed_.get_log();
  // Each entry takes a byte, and the sink neither waits for its disk nor passes on a projection.
  if (held.index >= last || last - held.index > std::int64_t{kDatagramPayloadBudget} ||
      held.index < feed_.get_partial_index() || !log.can_attach(held))
    return nullptr;
  if (const auto found = projectors_.find(held);
      found != projectors_.end() && !log.can_attach(found->second.get_last()))
    projectors_.erase(found);
  last = std::min(last, log.prefetch_entries(held.index));
  if (last == held.index) return nullptr;
  auto& projector =
      projectors_.try_emplace(held, rig_, log, held.index, last, kDatagramPayloadBudget)
          .first->second;
  projector.add_entries(log, last);
  return projector.get_max_size() <= kDatagramPayloadBudget ? &projector : nullptr;
}

}  // namespace cuelock
