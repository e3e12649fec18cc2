#pragma once

#include "clock/reference_clock.h"
#include "feed/player_feed.h"
#include "feed/sink_feed.h"
#include "sink/load_monitor.h"
#include "sink/sink_log.h"

namespace cuelock {

/// With several pairs, the sinks pass new entries on to their players and to further sinks, so no
/// voter's messages grow with the rig.
class FeedForwarder {
 public:
  FeedForwarder(NodeContext& context, SinkLog& log, const ReferenceClock& clock,
                const LoadMonitor& load, const std::vector<SurfaceStatus>& surfaces);

  /// Serves the players of `side`, or all of the pair. Requires a running clock.
  void forward_entries(std::optional<std::size_t> side);
  [[nodiscard]] LocalTime get_push_time() const { return push_time_; }

 private:
  /// The last time at which the unpushed entries reach a player before their hold deadline.
  [[nodiscard]] LocalTime find_due_time() const;

  NodeContext& context_;
  SinkLog& log_;
  const ReferenceClock& clock_;
  const LoadMonitor& load_;
  SurfaceSet surfaces_;
  SinkFeed sink_feed_;
  PlayerFeed player_feed_;
  LocalTime push_time_ = kDistantPast;
  LocalTime batch_start_ = kDistantFuture;
};

}  // namespace cuelock
