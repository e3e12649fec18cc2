#include "sink/feed_forwarder.h"

#include "model/hold_rule.h"

namespace cuelock {
namespace {

/// The budget of one push per player and tick accumulates for this long.
constexpr std::int64_t kBurstTickCount = 2;
/// For the rest of a batch, which would need another push and another hold of every player.
constexpr Duration kMaxBatchWait = 2ms;
constexpr Duration kMinPushLead = 2ms;
/// The gap after a push, in percent of the host's time for it and its holds, if the next one is due
/// and otherwise. The records and announcements of the same tick need the rest.
constexpr std::int64_t kDueGapPercent = 150;
constexpr std::int64_t kEarlyGapPercent = 400;
/// Of a tick, so that a push per tick never waits.
constexpr std::int64_t kMaxGapPercent = 70;
/// Both players answer a push if that takes at most this share of a tick.
constexpr std::int64_t kMaxPushPercent = 20;

}  // namespace

FeedForwarder::FeedForwarder(NodeContext& context, SinkLog& log, const ReferenceClock& clock,
                             const LoadMonitor& load, const std::vector<SurfaceStatus>& surfaces)
    : context_(context),
      log_(log),
      clock_(clock),
      load_(load),
      statuses_(surfaces),
      surfaces_(context.rig.get_pair_surfaces(context.rig.get_pair(context.id))),
      sink_feed_(context, log.entries),
      player_feed_(context, log.entries, surfaces, count_budget_surfaces(context.rig),
                   kBurstTickCount * count_budget_surfaces(context.rig)) {}

void FeedForwarder::forward_entries(const PairShare& share, LogPosition announced_release) {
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
  player_feed_.observe_announcement(announced_release);
  log_.feed.get_fetcher().set_gap_tolerated(
      !is_fed_by_leader(context_.rig, context_.sink_round, context_.id));
  const bool is_receiving = log_.feed.get_fetcher().is_behind();
  sink_feed_.publish_entries(release, is_receiving);
  batch_start_ = is_receiving ? std::min(batch_start_, context_.now) : kDistantFuture;
  if (!player_feed_.has_new_entries() ||
      (is_receiving && !context_.check_deadline(batch_start_ + kMaxBatchWait)))
    return;
  push_entries(share);
}

void FeedForwarder::push_entries(const PairShare& share) {
  const auto& rig = context_.rig;
  const auto get_gap_end = [&](std::int64_t percent) {
    return push_time_ +
           std::min(push_duration_ * percent, rig.frame_rate.get_period() * kMaxGapPercent) / 100;
  };
  const auto due_time = find_due_time();
  if (!context_.check_deadline(
          std::clamp(due_time, get_gap_end(kDueGapPercent), get_gap_end(kEarlyGapPercent))))
    return;
  std::vector<NodeId> players;
  surfaces_.visit_members([&](SurfaceId surface) {
    for (std::size_t index = 0; index < kSlotCount; ++index) {
      const auto player = rig.get_player(surface, index);
      if (!share.side || share.side == find_serving_side(rig, player)) players.push_back(player);
    }
  });
  player_feed_.set_hold_request(make_hold_request(share));
  const auto previous_count = std::ssize(context_.outbox);
  const auto datagram_count =
      player_feed_.publish_entries(std::move(players), log_.store.get_release(), due_time);
  if (datagram_count == 0) return;
  // The holds that answer the partner's push arrive here too.
  const auto hold_count = (std::ssize(context_.outbox) - previous_count) * (share.side ? 2 : 1);
  push_duration_ = load_.get_packet_cost() * (datagram_count + hold_count);
  batch_start_ = kDistantFuture;
  push_time_ = context_.now;
}

HoldRequest FeedForwarder::make_hold_request(const PairShare& share) const {
  if (!load_.is_constrained()) return {.sink = share.hold_sink};
  const auto& rig = context_.rig;
  HoldRequest request{.other_request = ReportRequest::kNone, .sink = share.hold_sink};
  if (!share.side) return request;
  // A push, and two holds of which the first counts. Among many players, one is usually stalled.
  if (load_.get_packet_cost() * 3 * count_sink_surfaces(rig) <=
      rig.frame_rate.get_period() * kMaxPushPercent / 100)
    request.other_request = ReportRequest::kHold;
  // Each sink has its own player on air, but both see the same good records.
  const auto side = share.hold_sink ? rig.get_sink_index(*share.hold_sink) % kSlotCount : 0;
  request.is_responder = [this, side](NodeId player) {
    const auto& status = statuses_[context_.rig.get_surface(player).value];
    return status.standby ? find_serving_side(context_.rig, player) == side
                          : status.is_responder(player);
  };
  return request;
}

LocalTime FeedForwarder::find_due_time() const {
  const auto pushed_index = player_feed_.get_position().index;
  if (log_.store.get_release().index > pushed_index) return context_.now;
  std::optional<ShowFrame> frame;
  for (const auto& request : log_.timeline.get_unreleased()) {
    if (request.stamp_index > pushed_index)
      frame = std::min(request.key.frame, frame.value_or(request.key.frame));
  }
  // After a missed cutoff, the next release needs a Reschedule and new holds.
  if (!frame || *frame < context_.rig.get_first_open_frame(clock_.to_show_time(context_.now)))
    return kDistantFuture;
  return clock_.to_local_time(get_hold_deadline(context_.rig, *frame)) -
         load_.get_load().cutoff_advance - std::max(context_.round_trip, kMinPushLead);
}

}  // namespace cuelock
