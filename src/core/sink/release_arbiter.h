#pragma once

#include "sink/feed_monitor.h"
#include "sink/presenter.h"

namespace cuelock {

/// The sink's side towards the leader: it decides releases and reports their results.
class ReleaseArbiter {
 public:
  ReleaseArbiter(NodeContext& context, SinkLog& log, const ReferenceClock& clock,
                 Presenter& presenter)
      : context_(context), log_(log), clock_(clock), presenter_(presenter) {}

  void receive_request(NodeId sender, const ReleaseRequest& request);
  /// Releases what it can and reports to the leader. Requires a running clock.
  ReleaseDecision poll();

  [[nodiscard]] const LeaderLink& get_leader_link() const { return leader_link_; }
  [[nodiscard]] bool is_feed_stalled() const { return feed_monitor_.is_stalled(); }
  /// The voters treat a sink that cannot as unreachable.
  [[nodiscard]] bool can_run_cues() const {
    return presenter_.is_presenting() && !is_feed_stalled();
  }
  /// How long before its cutoff the last release with a cue was made.
  [[nodiscard]] std::optional<Duration> get_release_margin() const { return release_margin_; }

 private:
  void release_entries(LogPosition position);
  void report_to_leader();

  NodeContext& context_;
  SinkLog& log_;
  const ReferenceClock& clock_;
  Presenter& presenter_;
  LeaderLink leader_link_{context_};
  FeedMonitor feed_monitor_{context_, log_.entries, leader_link_};
  std::optional<Duration> release_margin_;
};

}  // namespace cuelock
