#include "feed/feed_source.h"

namespace cuelock {
namespace {

/// Lets subscribers empty their socket buffers between the trains of a large batch.
constexpr Duration kTrainInterval = 500us;

/// Returns the index of the last entry sent.
LogIndex send_train(NodeContext& context, std::span<const NodeId> destinations, const Log& log,
                    LogIndex after, LogPosition target, LogPosition release) {
  auto train = log.copy_train(after, target.index);
  const auto last_index = train.back().get_last_index();
  for (auto& slice : train) {
    const bool continued = &slice != &train.back();
    context.multicast_message(destinations,
                              FeedUpdate{std::move(slice), target, release, continued});
  }
  return last_index;
}

}  // namespace

void serve_fetch(NodeContext& context, NodeId requester, const FetchRequest& request,
                 const Log& log, LogPosition release) {
  const auto target = log.get_last_position();
  LogIndex after;
  for (const auto position : request.positions) {
    if (position >= target) after = target.index;
    if (log.contains(position)) after = std::max(after, position.index);
  }
  send_train(context, {&requester, 1}, log, after, target, release);
}

FeedPublisher::FeedPublisher(NodeContext& context, const Log& log)
    : context_(context), log_(log), published_(log.get_last_position()) {}

void FeedPublisher::publish_entries(VoterSet healthy_voters, bool is_leader, LogIndex commit_index,
                                    LogPosition release) {
  if (!log_.contains(published_)) {
    published_ = log_.get_position(log_.contains(release) ? release.index : commit_index);
  }
  // Untimed entries wait for the next timed one, because each push wakes every player.
  const auto target = log_.find_last_timed(published_.index, log_.get_last_index());
  if (!target) return;
  if (!healthy_voters[context_.id.value]) {
    published_ = *target;
    return;
  }
  published_ = log_.get_position(send_train(context_, list_subscribers(healthy_voters, is_leader),
                                            log_, published_.index, *target, release));
  if (published_ != target) context_.wake_at(context_.now + kTrainInterval);
}

std::vector<NodeId> FeedPublisher::list_subscribers(VoterSet healthy_voters, bool is_leader) const {
  const auto& rig = context_.rig;
  std::vector<NodeId> subscribers;
  if (is_leader) subscribers.push_back(rig.get_sink());
  // The two players of a surface have consecutive ids, and therefore different voters.
  const auto rank = healthy_voters.count() - (healthy_voters >> context_.id.value).count();
  for (auto player = rig.get_player(SurfaceId(), 0) + rank; player.value < rig.get_node_count();
       player = player + healthy_voters.count()) {
    subscribers.push_back(player);
  }
  return subscribers;
}

}  // namespace cuelock
