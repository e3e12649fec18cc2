#include "sink/feed_monitor.h"

#include <utility>

namespace cuelock {
namespace {

/// Loss delays a large entry for less than this.
constexpr Duration kMaxStallDuration = 2s;
constexpr Duration kMaxLagDuration = 20ms;

}  // namespace

void FeedMonitor::poll() {
  const auto limit = leader_link_.get_request().limit;
  const bool has_progressed =
      std::exchange(last_position_, log_.get_last_position()) != log_.get_last_position();
  // A round has no limit until its Reschedule has committed, which shows nothing about the feed.
  if (has_progressed || (limit != LogPosition() && log_.contains(limit))) {
    stall_start_ = kDistantFuture;
  } else if (limit != LogPosition() && leader_link_.is_leader_reachable()) {
    stall_start_ = std::min(stall_start_, context_.now);
  }
}

bool FeedMonitor::is_lagging() const {
  return stall_start_ < context_.now - kMaxLagDuration;
}

bool FeedMonitor::is_stalled() const {
  return stall_start_ < context_.now - kMaxStallDuration;
}

}  // namespace cuelock
