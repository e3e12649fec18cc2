#include "feed/player_feed.h"

namespace cuelock {
namespace {

constexpr std::int64_t kMaxUntimedBacklog = 256;
/// The sink skips a hold only while the unheld entries fit one datagram, and a tick has a few
/// pushes.
constexpr std::size_t kMaxUnheldPushBytes = kDatagramPayloadBudget / 4;
/// By then the players' records have reported a push.
constexpr std::int64_t kReportTickCount = 2;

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

void PlayerFeed::set_position(LogPosition position) {
  if (std::exchange(position_, position) != position) omission_.reset();
}

void PlayerFeed::observe_announcement(LogPosition release) {
  if (omission_start_ == kDistantFuture) omission_start_ = context_.now;
  if (!omission_ || release <= omission_->position || !log_.contains(release)) return;
  omission_ = {release, context_.now};
  if (release >= position_) omission_.reset();
}

bool PlayerFeed::is_omission_overdue() {
  // Without a release there is no announcement, and a surface that holds nothing counts as dark.
  return omission_ &&
         context_.check_deadline(omission_->time + (context_.rig.frame_rate.get_period() * 3 / 2));
}

std::int64_t PlayerFeed::publish_entries(std::vector<NodeId> players, LogPosition release,
                                         LocalTime due_time) {
  const auto target = find_feed_target(log_, position_, false).value_or(position_);
  if (players.empty()) set_position(target);
  if (players.empty() ||
      !context_.check_deadline(std::min(due_time, limiter_.get_ready_time(std::ssize(players)))))
    return 0;
  if (omission_ && !log_.can_attach(omission_->position)) omission_.reset();
  const auto& rig = context_.rig;
  const LogProjector projector(rig, log_, (omission_ ? omission_->position : position_).index,
                               target.index);
  auto hold_surfaces = projector.get_hold_surfaces();
  if (projector.get_max_size() > kMaxUnheldPushBytes) {
    hold_surfaces = rig.get_all_surfaces();
    if (omission_start_ != kDistantFuture)
      omission_start_ = context_.now + (kReportTickCount * rig.frame_rate.get_period());
  } else if (omission_) {
    hold_surfaces = LogProjector(rig, log_, position_.index, target.index).get_hold_surfaces();
  }
  const auto player_count = std::ssize(players);
  const auto count = push_entries(projector, hold_surfaces, std::move(players), release,
                                  context_.now >= omission_start_ && !is_omission_overdue());
  limiter_.take_tokens(context_.now, count);
  if (count == player_count) {
    omission_.reset();
  } else if (!omission_) {
    omission_ = {position_, context_.now};
  }
  // The rest follows by itself. Announcing it would make every player fetch it.
  position_ = projector.get_last();
  if (position_ != target) context_.wake_at(context_.now + kFeedBatchInterval);
  return count * static_cast<std::int64_t>(1 + (projector.get_max_size() / kDatagramPayloadBudget));
}

std::int64_t PlayerFeed::push_entries(const LogProjector& projector,
                                      const SurfaceSet& hold_surfaces, std::vector<NodeId> players,
                                      LogPosition release, bool omits_others) {
  const auto& rig = context_.rig;
  const auto is_responder = [&](NodeId player) {
    return hold_request_.is_responder
               ? hold_request_.is_responder(player)
               : surfaces_[rig.get_surface(player).value].is_responder(player);
  };
  // Every release needs the hold of some player. They take turns, because each has a budget.
  std::ranges::rotate(players,
                      players.begin() + (projector.get_last().index.value % std::ssize(players)));
  const auto responder = std::ranges::find_if(players, is_responder);
  const auto needs_hold = [&, holder = responder != players.end() ? std::optional(*responder)
                                                                  : std::nullopt](NodeId player) {
    return player == holder || hold_surfaces.contains(rig.get_surface(player));
  };
  const auto deferred = std::ranges::stable_partition(players, needs_hold);
  std::stable_partition(players.begin(), deferred.begin(), is_responder);
  if (omits_others) players.erase(deferred.begin(), deferred.end());
  for (const auto player : players) {
    auto update =
        make_projected_update(projector, rig.get_surface(player), projector.get_last(), release);
    const bool is_urgent = needs_hold(player);
    if (!is_responder(player)) update.report_request = hold_request_.other_request;
    update.hold_sink = hold_request_.sink;
    if (!is_urgent) update.report_request = ReportRequest::kNone;
    context_.send_message(player, std::move(update),
                          is_urgent ? Delivery::kUrgent : Delivery::kDeferred);
  }
  return std::ssize(players);
}

}  // namespace cuelock
