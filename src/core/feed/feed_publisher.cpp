#include "feed/feed_publisher.h"

namespace cuelock {
namespace {

/// Lets subscribers empty their socket buffers between the batches of a large batch.
constexpr Duration kBatchInterval = 100us;
/// With this many, the followers feed every player, and the leader stays free for its next batch.
constexpr std::size_t kMinVotersWithoutLeader = 4;
constexpr std::int64_t kMaxUntimedBacklog = 256;
/// A voter's budget for pushes. Past it, each push has more entries.
constexpr std::int64_t kMaxPushCountPerTick = 400;
/// The sink skips a hold only while the unheld entries fit one datagram, and a tick has a few
/// pushes.
constexpr std::size_t kMaxUnheldPushBytes = kDatagramPayloadBudget / 4;

VoterSet find_rack_voters(const Rig& rig, VoterSet voters, NodeId node) {
  for (NodeId voter; voter.value < rig.voter_count; ++voter) {
    if (rig.get_rack(voter) != rig.get_rack(node)) voters.reset(voter.value);
  }
  return voters;
}

}  // namespace

LogIndex send_entries(NodeContext& context, std::span<const NodeId> destinations, const Log& log,
                      LogIndex after, LogPosition target, LogPosition release, bool sends_rest) {
  auto batch = log.copy_batch(after, target.index);
  const auto last_index = batch.back().get_last_index();
  for (auto& slice : batch) {
    const bool continued = &slice != &batch.back() || (sends_rest && last_index < target.index);
    context.multicast_message(destinations,
                              FeedUpdate{std::move(slice), target, release, continued});
  }
  return last_index;
}

FeedUpdate make_projected_update(const LogProjector& projector, SurfaceId surface,
                                 LogPosition target, LogPosition release) {
  return {{projector.get_previous()},
          target,
          release,
          false,
          SharedBytes(projector.project_entries(surface))};
}

FeedPublisher::FeedPublisher(NodeContext& context, const Log& log,
                             const std::vector<SurfaceStatus>& surfaces)
    : context_(context),
      log_(log),
      surfaces_(surfaces),
      sink_position_(log.get_last_position()),
      player_position_(sink_position_),
      push_limiter_(context.rig.frame_rate.get_period() / kMaxPushCountPerTick,
                    kMaxPushCountPerTick + std::ssize(context.rig.surfaces) * 2) {}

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
          send_entries(context_, context_.rig.list_sinks(), log_, after, *target, release, true));
    if (sink_position_ != target) context_.wake_at(context_.now + kBatchInterval);
  }

  const auto target = find_target(player_position_, false);
  if (!target) return;
  auto players = list_players(healthy_voters, leader);
  if (players.empty()) {
    player_position_ = *target;
    return;
  }
  if (!context_.check_deadline(push_limiter_.get_ready_time(std::ssize(players)))) return;
  push_limiter_.take_tokens(context_.now, std::ssize(players));
  const LogProjector projector(context_.rig, log_, player_position_.index, target->index);
  // The rest follows by itself. Announcing it would make every player fetch it.
  player_position_ = projector.get_last();
  push_entries(projector, std::move(players), release);
  if (player_position_ != target) context_.wake_at(context_.now + kBatchInterval);
}

void FeedPublisher::push_entries(const LogProjector& projector, std::vector<NodeId> players,
                                 LogPosition release) {
  if (players.empty()) return;
  const auto& rig = context_.rig;
  const auto is_responder = [&](NodeId player) {
    return surfaces_[rig.get_surface(player).value].is_responder(player);
  };
  // Every release needs the hold of some player. They take turns, because each has a budget.
  std::ranges::rotate(players,
                      players.begin() + (projector.get_last().index.value % std::ssize(players)));
  const auto responder = std::ranges::find_if(players, is_responder);
  const auto needs_hold = [&, holder = responder != players.end() ? std::optional(*responder)
                                                                  : std::nullopt](NodeId player) {
    return player == holder || projector.get_max_size() > kMaxUnheldPushBytes ||
           projector.get_hold_surfaces().contains(rig.get_surface(player));
  };
  const auto deferred = std::ranges::stable_partition(players, needs_hold);
  std::stable_partition(players.begin(), deferred.begin(), is_responder);
  for (const auto player : players) {
    auto update =
        make_projected_update(projector, rig.get_surface(player), projector.get_last(), release);
    const bool is_urgent = needs_hold(player);
    if (!is_urgent) update.report_request = ReportRequest::kNone;
    context_.send_message(player, std::move(update),
                          is_urgent ? Delivery::kUrgent : Delivery::kDeferred);
  }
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

std::vector<NodeId> FeedPublisher::list_players(VoterSet healthy_voters,
                                                std::optional<NodeId> leader) const {
  const auto& rig = context_.rig;
  if (!healthy_voters[context_.id.value]) return {};
  auto followers = healthy_voters;
  if (leader) followers.reset(leader->value);
  const auto feeders =
      healthy_voters.count() >= kMinVotersWithoutLeader ? followers : healthy_voters;
  std::vector<NodeId> players;
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    for (SurfaceId surface; surface.value < surfaces_.size(); ++surface) {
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
