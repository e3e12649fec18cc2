#include "feed/feed_publisher.h"

namespace cuelock {
namespace {

/// Lets subscribers empty their socket buffers between the batches of a large batch.
constexpr Duration kBatchInterval = 100us;
/// With this many, the followers feed every player, and the leader stays free for its next batch.
constexpr std::size_t kMinVotersWithoutLeader = 4;
constexpr std::int64_t kMaxUntimedBacklog = 256;

}  // namespace

LogIndex send_entries(NodeContext& context, NodeId destination, const Log& log, LogIndex after,
                      LogPosition target, LogPosition release, bool sends_rest) {
  auto batch = log.copy_batch(after, target.index);
  const auto last_index = batch.back().get_last_index();
  for (auto& slice : batch) {
    const bool continued = &slice != &batch.back() || (sends_rest && last_index < target.index);
    context.send_message(destination, FeedUpdate{std::move(slice), target, release, continued});
  }
  return last_index;
}

void send_projection(NodeContext& context, NodeId destination, const LogProjector& projector,
                     LogPosition target, LogPosition release, Delivery delivery) {
  const auto player = context.rig.is_sink(destination) ? context.id : destination;
  const SharedBytes projection(projector.project_entries(context.rig.get_surface(player)));
  context.send_message(destination,
                       FeedUpdate{{projector.get_previous()}, target, release, false, projection},
                       delivery);
}

FeedPublisher::FeedPublisher(NodeContext& context, const Log& log,
                             const std::vector<SurfaceStatus>& surfaces)
    : context_(context),
      log_(log),
      surfaces_(surfaces),
      sink_position_(log.get_last_position()),
      player_position_(sink_position_) {}

void FeedPublisher::publish_entries(VoterSet healthy_voters, std::optional<NodeId> leader,
                                    LogIndex commit_index, LogPosition release) {
  for (auto* position : {&sink_position_, &player_position_}) {
    if (!log_.contains(*position))
      *position = log_.get_position(log_.contains(release) ? release.index : commit_index);
  }
  if (const auto target = find_target(sink_position_, true)) {
    const auto after = std::exchange(sink_position_, *target).index;
    if (leader == context_.id)
      sink_position_ = log_.get_position(
          send_entries(context_, context_.rig.get_sink(), log_, after, *target, release, true));
    if (sink_position_ != target) context_.wake_at(context_.now + kBatchInterval);
  }

  if (leader && healthy_voters.count() >= kMinVotersWithoutLeader)
    healthy_voters.reset(leader->value);
  const auto target = find_target(player_position_, false);
  if (!target) return;
  const auto after = std::exchange(player_position_, *target).index;
  if (!healthy_voters[context_.id.value]) return;
  const LogProjector projector(context_.rig, log_, after, target->index);
  // The rest follows by itself. Announcing it would make every player fetch it.
  player_position_ = projector.get_last();
  for (const auto delivery : {Delivery::kUrgent, Delivery::kDeferred}) {
    for (const auto player : list_players(healthy_voters, delivery == Delivery::kUrgent)) {
      send_projection(context_, player, projector, player_position_, release, delivery);
    }
  }
  if (player_position_ != target) context_.wake_at(context_.now + kBatchInterval);
}

std::optional<LogPosition> FeedPublisher::find_target(LogPosition published,
                                                      bool sends_payloads) const {
  const auto last = log_.get_last_position();
  if (last == published) return std::nullopt;
  if (const auto timed = log_.find_last_timed(published.index, last.index)) return timed;
  // Untimed entries wait for the next timed one, unless they would delay it.
  if (last.index - published.index >= kMaxUntimedBacklog ||
      (sends_payloads && log_.get_entry(last.index).payload.size() > kDatagramPayloadBudget))
    return last;
  return std::nullopt;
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
