#pragma once

#include "clock/reference_clock.h"
#include "feed/player_feed.h"
#include "feed/sink_feed.h"
#include "sink/release_publisher.h"
#include "sink/sink_log.h"

namespace cuelock {

/// With several pairs, the sinks pass new entries on to their players and to further sinks, so no
/// voter's messages grow with the rig.
class FeedForwarder {
 public:
  FeedForwarder(NodeContext& context, SinkLog& log, const ReferenceClock& clock,
                const LoadMonitor& load, const std::vector<SurfaceStatus>& surfaces);

  /// Serves the players of `share.side`, or all of the pair. Requires a running clock.
  void forward_entries(const PairShare& share, LogPosition announced_release);
  [[nodiscard]] LocalTime get_push_time() const { return push_time_; }

 private:
  void push_entries(const PairShare& share);
  [[nodiscard]] HoldRequest make_hold_request(const PairShare& share) const;
  /// The last time at which the unpushed entries reach a player before their hold deadline.
  [[nodiscard]] LocalTime find_due_time() const;

  NodeContext& context_;
  SinkLog& log_;
  const ReferenceClock& clock_;
  const LoadMonitor& load_;
  const std::vector<SurfaceStatus>& statuses_;
  SurfaceSet surfaces_;
  SinkFeed sink_feed_;
  PlayerFeed player_feed_;
  LocalTime push_time_ = kDistantPast;
  /// The host's time for the last push, its holds, and the holds of the partner's push.
  Duration push_duration_{};
  LocalTime batch_start_ = kDistantFuture;
};

}  // namespace cuelock
