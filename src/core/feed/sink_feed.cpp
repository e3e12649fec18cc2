#include "feed/sink_feed.h"

#include "feed/player_feed.h"
#include "wire/message_bundle.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxLeaderFedSinkCount = 8;
/// In bundles on the slow network, the slices then take half of the host's time and queue for at
/// most 4 ms. A longer queue would hold up heartbeats, probes and records.
constexpr Duration kSliceInterval = 20us;
constexpr std::int64_t kBurstSliceCount = 400;

}  // namespace

std::vector<NodeId> list_fed_sinks(const Rig& rig, const SinkRound& round, NodeId sender) {
  auto sinks = rig.list_sinks();
  std::ranges::stable_partition(sinks,
                                [&](NodeId sink) { return rig.get_sink_index(sink) % 2 == 0; });
  if (sinks.size() <= kMaxLeaderFedSinkCount || round.members.empty())
    return rig.is_voter(sender) ? sinks : std::vector<NodeId>();
  std::ranges::stable_partition(sinks,
                                [&](NodeId sink) { return round.find_member(sink) != nullptr; });
  const auto root_count = std::min(round.members.size(), kMaxLeaderFedSinkCount);
  std::vector<NodeId> fed_sinks;
  for (std::size_t index = 0; index < sinks.size(); ++index) {
    if (index < root_count ? rig.is_voter(sender) : sinks[index % root_count] == sender)
      fed_sinks.push_back(sinks[index]);
  }
  return fed_sinks;
}

bool is_fed_by_leader(const Rig& rig, const SinkRound& round, NodeId sink) {
  return rig.sink_count <= kMaxLeaderFedSinkCount ||
         std::ranges::count(list_fed_sinks(rig, round, NodeId()), sink) == 1;
}

SinkFeed::SinkFeed(NodeContext& context, const Log& log)
    : context_(context),
      log_(log),
      position_(log.get_last_position()),
      limiter_(kSliceInterval, kBurstSliceCount) {}

void SinkFeed::publish_entries(LogPosition release, bool is_receiving) {
  const auto target = find_feed_target(log_, position_, true);
  if (!target) return;
  const auto sinks = list_fed_sinks(context_.rig, context_.sink_round, context_.id);
  if (sinks.empty()) return set_position(*target);
  std::size_t slice_count = 0;
  for (auto& slice : log_.copy_batch(position_.index, target->index)) {
    if (slice_count++ % kMaxBundleMessageCount == 0 &&
        !context_.check_deadline(
            limiter_.get_ready_time(std::ssize(sinks) * std::int64_t{kMaxBundleMessageCount})))
      return;
    limiter_.take_tokens(context_.now, std::ssize(sinks));
    position_ = log_.get_position(slice.get_last_index());
    context_.multicast_message(
        sinks, FeedUpdate{std::move(slice), *target, release, is_receiving || position_ != target});
  }
  if (position_ != target) context_.wake_at(context_.now + kFeedBatchInterval);
}

}  // namespace cuelock
