#include "sink/announcer.h"

#include <algorithm>

namespace cuelock {
namespace {

constexpr Duration kReminderInterval = 2ms;
constexpr Duration kBlockingAlarmDelay = 250ms;

}  // namespace

void Announcer::poll(LogPosition limit, LogPosition release) {
  if (release != update_.release || highest_limit_ <= release) progress_time_ = context_.now;
  highest_limit_ = std::max(highest_limit_, limit);
  const auto reminder_time = context_.now + kReminderInterval;
  if (std::exchange(update_.target, limit) != limit) {
    next_reminder_time_ = std::min(next_reminder_time_, reminder_time);
  }
  if (std::exchange(update_.release, release) != release) {
    announce_release();
    next_reminder_time_ = reminder_time;
  }
  if (context_.now >= next_reminder_time_) {
    next_reminder_time_ = remind_blocking_surfaces() ? reminder_time : kDistantFuture;
  }
  context_.wake_at(next_reminder_time_);
}

void Announcer::announce_release() {
  const auto unconfirmed = confirmations_.get_missing_surfaces();
  auto players = players_.list_lagging_players({}, update_.release, false);
  const auto deferred = std::ranges::stable_partition(players, [&](NodeId player) {
    const auto surface = context_.rig.get_surface(player);
    return unconfirmed.contains(surface) &&
           switcher_.get_statuses()[surface.value].is_responder(player);
  });
  context_.multicast_message({players.begin(), deferred.begin()}, update_);
  context_.multicast_message(deferred, update_, Delivery::kDeferred);
}

bool Announcer::remind_blocking_surfaces() {
  const auto unconfirmed = confirmations_.get_missing_surfaces();
  auto players = players_.list_lagging_players(update_.target, update_.release, true);
  std::erase_if(players, [&](NodeId player) {
    const auto surface = context_.rig.get_surface(player);
    return !unconfirmed.contains(surface) &&
           (update_.target == update_.release ||
            players_.get_held_index(surface, update_.target) == update_.target.index);
  });
  context_.multicast_message(players, update_);
  return !players.empty() || update_.target != update_.release;
}

std::vector<SurfaceStatus> Announcer::get_surface_statuses() const {
  auto statuses = switcher_.get_statuses();
  if (highest_limit_ <= update_.release || context_.now - progress_time_ < kBlockingAlarmDelay)
    return statuses;
  for (SurfaceId surface; surface.value < statuses.size(); ++surface) {
    auto& status = statuses[surface.value];
    status.blocks_cues =
        !status.dark && players_.get_held_index(surface, highest_limit_) < highest_limit_.index;
  }
  return statuses;
}

void Announcer::repeat_release(bool is_last_in_tick) {
  context_.multicast_message(players_.list_lagging_players({}, tick_release_, !is_last_in_tick),
                             update_);
  if (is_last_in_tick && update_.release != tick_release_) {
    context_.multicast_message(players_.list_lagging_players({}, update_.release, true), update_,
                               Delivery::kDeferred);
  }
}

}  // namespace cuelock
