#include "cuelist/broadcast_filter.h"

#include <algorithm>

#include "model/broadcast_id.h"

namespace cuelock {
namespace {

/// Between the arrivals of one datagram at two voters, including the errors of their clocks.
constexpr Duration kBroadcastWindow = 500ms;
constexpr std::size_t kMaxBroadcastCount = 4096;

}  // namespace

BroadcastFilter::BroadcastFilter(const Rig& rig)
    : window_frames_(rig.frame_rate.count_frames(kBroadcastWindow)) {}

std::optional<BroadcastFilter::Original> BroadcastFilter::parse_request(
    const StampedRequest& stamped) {
  for (const auto prefix : {kSharedOscIdPrefix, kSharedMscIdPrefix, kSharedDmxIdPrefix}) {
    const auto [hash, voter] = parse_broadcast_id(stamped.request.request_id, prefix);
    if (voter.size() != 1 || voter[0] < '0' || voter[0] > '9') continue;
    return Original{
        {}, hash_bytes(hash), stamped.received_frame, 1U << static_cast<unsigned>(voter[0] - '0')};
  }
  return std::nullopt;
}

std::vector<LogIndex> BroadcastFilter::list_originals(const StampedRequest& stamped) const {
  std::vector<LogIndex> indexes;
  const auto copy = parse_request(stamped);
  if (!copy) return indexes;
  for (const auto& original : originals_) {
    if (original.datagram_hash == copy->datagram_hash &&
        (original.voter_mask & copy->voter_mask) == 0 &&
        std::abs(original.received_frame - copy->received_frame) <= window_frames_)
      indexes.push_back(original.index);
  }
  return indexes;
}

void BroadcastFilter::add_original(LogIndex index, const StampedRequest& stamped) {
  const auto original = parse_request(stamped);
  if (!original) return;
  if (originals_.size() == kMaxBroadcastCount) originals_.pop_front();
  originals_.emplace_back(*original).index = index;
}

void BroadcastFilter::add_copy(const StampedRequest& stamped) {
  const auto copy = parse_request(stamped);
  const auto original =
      std::ranges::lower_bound(originals_, stamped.target_index, {}, &Original::index);
  if (copy && original != originals_.end()) original->voter_mask |= copy->voter_mask;
}

}  // namespace cuelock
