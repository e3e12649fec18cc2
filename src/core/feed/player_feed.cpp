#include "feed/player_feed.h"

namespace cuelock {
namespace {

constexpr std::int64_t kMaxUntimedBacklog = 256;
/// The sink skips a hold only while the unheld entries fit one datagram, and a tick has a few
/// pushes.
constexpr std::size_t kMaxUnheldPushBytes = kDatagramPayloadBudget / 4;

}  // namespace

bool is_fed_by_sinks(const Rig& rig) {
  return rig.get_pair_count() > 1;
}

FeedUpdate make_projected_update(const LogProjector& projector, SurfaceId surface,
                                 LogPosition target, LogPosition release) {
  return {{projector.get_previous()},
          target,
          release,
          false,
          SharedBytes(projector.project_entries(surface))};
}

std::optional<LogPosition> find_feed_target(const Log& log, LogPosition published,
                                            bool sends_payloads) {
  const auto last = log.get_last_position();
  if (last == published) return std::nullopt;
  if (const auto timed = log.find_last_timed(published.index, last.index)) return timed;
  // Untimed entries wait for the next timed one, unless they would delay it.
  if (last.index - published.index >= kMaxUntimedBacklog ||
      (sends_payloads && log.get_entry(last.index).payload.size() > kDatagramPayloadBudget))
    return last;
  return std::nullopt;
}

PlayerFeed::PlayerFeed(NodeContext& context, const Log& log,
                       const std::vector<SurfaceStatus>& surfaces, std::int64_t push_count_per_tick,
                       std::int64_t burst_count)
    : context_(context),
      log_(log),
      surfaces_(surfaces),
      position_(log.get_last_position()),
      limiter_(context.rig.frame_rate.get_period() / push_count_per_tick, burst_count) {}

void PlayerFeed::publish_entries(std::vector<NodeId> players, LogPosition release,
                                 LocalTime due_time) {
  const auto target = find_feed_target(log_, position_, false).value();
  if (players.empty()) {
    position_ = target;
    return;
  }
  if (!context_.check_deadline(std::min(due_time, limiter_.get_ready_time(std::ssize(players)))))
    return;
  limiter_.take_tokens(context_.now, std::ssize(players));
  const LogProjector projector(context_.rig, log_, position_.index, target.index);
  // The rest follows by itself. Announcing it would make every player fetch it.
  position_ = projector.get_last();
  push_entries(projector, std::move(players), release);
  if (position_ != target) context_.wake_at(context_.now + kFeedBatchInterval);
}

void PlayerFeed::push_entries(const LogProjector& projector, std::vector<NodeId> players,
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
    if (!is_responder(player)) update.report_request = ReportRequest::kStandbyHold;
    if (!is_urgent) update.report_request = ReportRequest::kNone;
    context_.send_message(player, std::move(update),
                          is_urgent ? Delivery::kUrgent : Delivery::kDeferred);
  }
}

}  // namespace cuelock
