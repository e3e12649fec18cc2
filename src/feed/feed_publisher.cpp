#include "feed/feed_publisher.h"

namespace cuelock {
namespace {

/// Lets subscribers empty their socket buffers between the trains of a large batch.
constexpr Duration kTrainInterval = 500us;
constexpr std::int64_t kMaxUntimedBacklog = 256;

}  // namespace

LogIndex send_train(NodeContext& context, std::span<const NodeId> destinations, const Log& log,
                    LogIndex after, LogPosition target, LogPosition release, Delivery delivery) {
  auto train = log.copy_train(after, target.index);
  const auto last_index = train.back().get_last_index();
  for (auto& slice : train) {
    const bool continued = &slice != &train.back();
    context.multicast_message(destinations,
                              FeedUpdate{std::move(slice), target, release, continued}, delivery);
  }
  return last_index;
}

FeedPublisher::FeedPublisher(NodeContext& context, const Log& log,
                             const std::vector<SurfaceStatus>& surfaces)
    : context_(context), log_(log), surfaces_(surfaces), published_(log.get_last_position()) {}

void FeedPublisher::publish_entries(VoterSet healthy_voters, bool is_leader, LogIndex commit_index,
                                    LogPosition release) {
  if (!log_.contains(published_)) {
    published_ = log_.get_position(log_.contains(release) ? release.index : commit_index);
  }
  // Untimed entries wait for the next timed one, because each push wakes every player.
  auto target = log_.find_last_timed(published_.index, log_.get_last_index());
  if (!target && log_.get_last_index() - published_.index >= kMaxUntimedBacklog)
    target = log_.get_last_position();
  if (!target) return;
  if (!healthy_voters[context_.id.value]) {
    published_ = *target;
    return;
  }
  auto responders = list_players(healthy_voters, true);
  if (is_leader) responders.insert(responders.begin(), context_.rig.get_sink());
  send_train(context_, responders, log_, published_.index, *target, release);
  published_ =
      log_.get_position(send_train(context_, list_players(healthy_voters, false), log_,
                                   published_.index, *target, release, Delivery::kDeferred));
  if (published_ != target) context_.wake_at(context_.now + kTrainInterval);
}

std::vector<NodeId> FeedPublisher::list_players(VoterSet healthy_voters, bool responders) const {
  const auto voter_count = healthy_voters.count();
  const auto rank = voter_count - (healthy_voters >> context_.id.value).count();
  std::vector<NodeId> players;
  // The two players of a surface belong to different voters.
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    for (auto surface = (rank + slot) % voter_count; surface < surfaces_.size();
         surface += voter_count) {
      const auto player = context_.rig.get_player(SurfaceId(surface), slot);
      if (surfaces_[surface].is_responder(player) == responders) players.push_back(player);
    }
  }
  return players;
}

}  // namespace cuelock
