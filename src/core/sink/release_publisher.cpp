#include "sink/release_publisher.h"

#include <algorithm>

#include "model/fan_out_time.h"

namespace cuelock {
namespace {

constexpr Duration kReminderInterval = 2ms;
/// The other players need a release only by the next cutoff. Waiting keeps the sink free for the
/// confirmations, and lets one announcement cover several releases.
constexpr Duration kMaxAnnouncementDelay = 6ms;
/// An announcement that leaves later than this before a cutoff may arrive after the render start.
/// It must then wake the player, which would otherwise sleep through most of the render window.
constexpr Duration kUrgencyMargin = 3ms;
/// Waking this many players takes longer than a hop through a voter.
constexpr std::size_t kMinPlayersPerSender = 8;

}  // namespace

void ReleasePublisher::poll(LogPosition limit, LogPosition release, VoterSet healthy_voters,
                            LocalTime next_cutoff) {
  const auto reminder_time = context_.now + scale_to_rig(kReminderInterval, context_.rig);
  if (std::exchange(update_.target, limit) != limit) {
    next_reminder_time_ = std::min(next_reminder_time_, reminder_time);
  }
  if (std::exchange(update_.release, release) != release) {
    wake_responders(healthy_voters);
    announcement_time_ =
        std::min({announcement_time_, next_cutoff, context_.now + kMaxAnnouncementDelay});
    next_reminder_time_ = reminder_time;
  }
  if (context_.check_deadline(announcement_time_)) {
    announcement_time_ = kDistantFuture;
    const bool is_urgent =
        context_.now + kUrgencyMargin > std::exchange(cue_cutoff_, kDistantFuture);
    context_.multicast_message(players_.list_lagging_players({}, release, false),
                               FeedUpdate{{}, release, release},
                               is_urgent ? Delivery::kUrgent : Delivery::kDeferred);
  }
  if (context_.now >= next_reminder_time_) {
    next_reminder_time_ = retransmit_offer() ? reminder_time : kDistantFuture;
  }
  context_.wake_at(next_reminder_time_);
}

void ReleasePublisher::wake_responders(VoterSet healthy_voters) {
  const auto unconfirmed = confirmations_.get_missing_surfaces();
  auto players = players_.list_lagging_players({}, update_.release, false);
  std::erase_if(players, [&](NodeId player) {
    const auto surface = context_.rig.get_surface(player);
    const auto& status = switcher_.get_statuses()[surface.value];
    // A player of a blank surface may not be rendering yet, and would then wake too late.
    return status.on_air && (!unconfirmed.contains(surface) || !status.is_responder(player));
  });
  const auto share = std::max(kMinPlayersPerSender, players.size() / (healthy_voters.count() + 1));
  for (const auto voter : context_.rig.list_nodes(Role::kVoter)) {
    if (!healthy_voters[voter.value] || players.size() <= share) continue;
    const auto first = players.end() - static_cast<std::ptrdiff_t>(share);
    context_.send_message(voter, RelayedRelease{update_.release, {first, players.end()}});
    players.erase(first, players.end());
  }
  context_.multicast_message(players, update_);
}

bool ReleasePublisher::retransmit_offer() {
  const auto unconfirmed = confirmations_.get_missing_surfaces();
  auto players = players_.list_lagging_players(update_.target, update_.release, true);
  std::erase_if(players, [&](NodeId player) {
    const auto surface = context_.rig.get_surface(player);
    return !unconfirmed.contains(surface) &&
           (update_.target == update_.release ||
            players_.get_held_index(surface, update_.target) == update_.target.index);
  });
  send_repair(context_, players, update_);
  return !players.empty() || update_.target != update_.release;
}

void ReleasePublisher::repeat_release(bool is_last_in_tick) {
  context_.multicast_message(players_.list_lagging_players({}, tick_release_, !is_last_in_tick),
                             update_);
  if (is_last_in_tick && update_.release != tick_release_) {
    context_.multicast_message(players_.list_lagging_players({}, update_.release, true), update_,
                               Delivery::kDeferred);
  }
}

}  // namespace cuelock
