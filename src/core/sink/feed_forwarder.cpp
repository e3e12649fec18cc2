#include "sink/feed_forwarder.h"

#include "model/hold_rule.h"
#include "sink/release_publisher.h"

namespace cuelock {
namespace {

/// The budget of one push per player and tick accumulates for this long.
constexpr std::int64_t kBurstTickCount = 2;
/// For the rest of a batch, which would need another push and another hold of every player.
constexpr Duration kMaxBatchWait = 2ms;
constexpr Duration kMinPushLead = 2ms;

}  // namespace

FeedForwarder::FeedForwarder(NodeContext& context, SinkLog& log, const ReferenceClock& clock,
                             const LoadMonitor& load, const std::vector<SurfaceStatus>& surfaces)
    : context_(context),
      log_(log),
      clock_(clock),
      load_(load),
      surfaces_(context.rig.get_pair_surfaces(context.rig.get_pair(context.id))),
      sink_feed_(context, log.entries),
      player_feed_(context, log.entries, surfaces, count_budget_surfaces(context.rig),
                   kBurstTickCount * count_budget_surfaces(context.rig)) {}

void FeedForwarder::forward_entries(std::optional<std::size_t> side) {
  const auto& entries = log_.entries;
  const auto release = log_.store.get_release();
  // A sink that is catching up has nothing new. The others fetch whatever it skips.
  const bool is_current =
      log_.may_present && log_.has_current_release() && log_.get_complete_entries() != nullptr;
  const auto validate = [&](LogPosition position) {
    if (!is_current) return entries.get_last_position();
    return entries.can_attach(position) && position >= log_.feed.get_snapshots().get_position()
               ? position
               : release;
  };
  sink_feed_.set_position(validate(sink_feed_.get_position()));
  player_feed_.set_position(validate(player_feed_.get_position()));
  log_.feed.get_fetcher().set_gap_tolerated(
      !is_fed_by_leader(context_.rig, context_.sink_round, context_.id));
  const bool is_receiving = log_.feed.get_fetcher().is_behind();
  sink_feed_.publish_entries(release, is_receiving);
  batch_start_ = is_receiving ? std::min(batch_start_, context_.now) : kDistantFuture;
  if (!player_feed_.has_new_entries() ||
      (is_receiving && !context_.check_deadline(batch_start_ + kMaxBatchWait)))
    return;
  // Where packets are slow, an earlier push and its holds would leave no reserve.
  if (!load_.is_budget_sustainable() &&
      !context_.check_deadline(
          std::min(find_due_time(), push_time_ + context_.rig.frame_rate.get_period())))
    return;
  const auto position = player_feed_.get_position();
  std::vector<NodeId> players;
  surfaces_.visit_members([&](SurfaceId surface) {
    for (std::size_t index = 0; index < kSlotCount; ++index) {
      const auto player = context_.rig.get_player(surface, index);
      if (!side || side == find_serving_side(context_.rig, player)) players.push_back(player);
    }
  });
  player_feed_.publish_entries(std::move(players), release, find_due_time());
  if (player_feed_.get_position() == position) return;
  batch_start_ = kDistantFuture;
  push_time_ = context_.now;
}

LocalTime FeedForwarder::find_due_time() const {
  const auto pushed_index = player_feed_.get_position().index;
  if (log_.store.get_release().index > pushed_index) return context_.now;
  std::optional<ShowFrame> frame;
  for (const auto& request : log_.timeline.get_unreleased()) {
    if (request.stamp_index > pushed_index)
      frame = std::min(request.key.frame, frame.value_or(request.key.frame));
  }
  if (!frame) return kDistantFuture;
  return clock_.to_local_time(get_hold_deadline(context_.rig, *frame)) -
         std::max(context_.round_trip, kMinPushLead);
}

}  // namespace cuelock
