#include "feed/feed_publisher.h"

namespace cuelock {
namespace {

/// With this many, the followers feed every player, and the leader stays free for its next batch.
constexpr std::size_t kMinVotersWithoutLeader = 4;
/// A voter's budget for pushes. Past it, each push has more entries.
constexpr std::int64_t kMaxPushCountPerTick = 400;

VoterSet find_rack_voters(const Rig& rig, VoterSet voters, NodeId node) {
  for (NodeId voter; voter.value < rig.voter_count; ++voter) {
    if (rig.get_rack(voter) != rig.get_rack(node)) voters.reset(voter.value);
  }
  return voters;
}

}  // namespace

FeedPublisher::FeedPublisher(NodeContext& context, const Log& log,
                             const std::vector<SurfaceStatus>& surfaces)
    : context_(context),
      log_(log),
      sink_feed_(context, log),
      player_feed_(context, log, surfaces, kMaxPushCountPerTick,
                   kMaxPushCountPerTick + (std::ssize(context.rig.surfaces) * 2)) {}

void FeedPublisher::publish_entries(VoterSet healthy_voters, std::optional<NodeId> leader,
                                    LogIndex commit_index, LogPosition release) {
  const auto validate = [&](LogPosition position) {
    if (log_.contains(position)) return position;
    return log_.get_position(log_.contains(release) ? release.index : commit_index);
  };
  sink_feed_.set_position(validate(sink_feed_.get_position()));
  player_feed_.set_position(validate(player_feed_.get_position()));
  if (leader == context_.id) {
    sink_feed_.publish_entries(release);
  } else if (const auto target = find_feed_target(log_, sink_feed_.get_position(), true)) {
    sink_feed_.set_position(*target);
  }
  if (player_feed_.has_new_entries())
    player_feed_.publish_entries(list_players(healthy_voters, leader), release);
}

std::vector<NodeId> FeedPublisher::list_players(VoterSet healthy_voters,
                                                std::optional<NodeId> leader) const {
  const auto& rig = context_.rig;
  if (!healthy_voters[context_.id.value] || is_fed_by_sinks(rig)) return {};
  auto followers = healthy_voters;
  if (leader) followers.reset(leader->value);
  const auto feeders =
      healthy_voters.count() >= kMinVotersWithoutLeader ? followers : healthy_voters;
  std::vector<NodeId> players;
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    for (SurfaceId surface; surface.value < rig.surfaces.size(); ++surface) {
      const auto player = rig.get_player(surface, slot);
      // The failure of a rack then cuts the feed of no surviving player.
      auto voters =
          rig.has_sink_pairs() ? find_rack_voters(rig, healthy_voters, player) : VoterSet();
      if ((voters & feeders).any()) voters &= feeders;
      if (voters.none()) voters = feeders;
      // The two players of a surface belong to different voters.
      const auto rank = voters.count() - (voters >> context_.id.value).count();
      if (voters[context_.id.value] &&
          (rank + slot) % voters.count() == surface.value % voters.count())
        players.push_back(player);
    }
  }
  return players;
}

}  // namespace cuelock
