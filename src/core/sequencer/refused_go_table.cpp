#include "sequencer/refused_go_table.h"

namespace cuelock {
namespace {

/// Two values of `forward_id` that are this close come from one process.
constexpr std::uint64_t kMaxSequence = std::uint64_t{1} << 40U;

}  // namespace

void RefusedGoTable::add_refusal(const StampedRequest& stamped, LogIndex index, ShowFrame frame) {
  add_to_lists(stamped, {index, stamped.received_frame, frame, {{stamped.forward_id, index}}});
}

void RefusedGoTable::add_dependent(const StampedRequest& stamped) {
  const auto cause = std::ranges::find(refused_gos_, stamped.target_index, [](const auto& entry) {
    return entry.second.refusal_index;
  });
  if (cause != refused_gos_.end()) add_to_lists(stamped, cause->second);
}

void RefusedGoTable::add_to_lists(const StampedRequest& stamped, const RefusedGo& refused) {
  if (!stamped.resolution) return;
  for (const auto& operation : stamped.resolution->operations) {
    if (!operation.playhead) continue;
    auto& last = refused_gos_[operation.list];
    if (refused.refusal_index <= last.refusal_index) continue;
    const auto previous = std::exchange(last, refused);
    if (previous.refusal_frame < last.received_frame) continue;
    last.received_frame = std::min(last.received_frame, previous.received_frame);
    for (const auto& earlier : previous.voter_refusals) {
      if (std::ranges::none_of(refused.voter_refusals, [&](const auto& later) {
            return later.first - earlier.first < kMaxSequence;
          }))
        last.voter_refusals.insert(earlier);
    }
  }
}

std::optional<LogIndex> RefusedGoTable::find_refusal(const StampedRequest& stamped,
                                                     const ForwardedRequests& source) const {
  if (!stamped.resolution) return std::nullopt;
  for (const auto& operation : stamped.resolution->operations) {
    const auto found = refused_gos_.find(operation.list);
    if (!uses_list(operation.verb) || found == refused_gos_.end()) continue;
    const auto& [refusal_index, received_frame, refusal_frame, voter_refusals] = found->second;
    // Within the frame of the refusal, only the log of the voter that holds both gives the order.
    const bool was_sent_before_refusal =
        std::ranges::any_of(voter_refusals, [&](const auto& refusal) {
          return refusal.first - source.sender.value <=
                     static_cast<std::uint64_t>(source.last_sequence) &&
                 source.log_position.index < refusal.second;
        });
    if (stamped.received_frame >= received_frame &&
        (stamped.received_frame < refusal_frame || was_sent_before_refusal))
      return refusal_index;
  }
  return std::nullopt;
}

}  // namespace cuelock
