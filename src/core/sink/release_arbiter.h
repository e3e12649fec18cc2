#pragma once

#include "sink/feed_monitor.h"
#include "sink/presenter.h"
#include "sink/round_member.h"

namespace cuelock {

/// The sink's side towards the leader: it decides releases, alone or as a member of a round, and
/// reports their results.
class ReleaseArbiter {
 public:
  ReleaseArbiter(NodeContext& context, SinkLog& log, ReferenceClock& clock, Presenter& presenter,
                 TickRecorder& recorder);

  void receive_request(NodeId sender, const ReleaseRequest& request);
  void receive_update(NodeId origin, const MemberUpdate& update);
  /// Starts or stops the presentation of a sink of a pair. Precedes the closing of ticks.
  void update_membership(bool has_registers);
  /// Releases what it can and reports to the leader. A single sink needs a running clock. Returns
  /// nothing if the sink has no part in releases.
  std::optional<ReleaseDecision> poll();

  [[nodiscard]] const LeaderLink& get_leader_link() const { return leader_link_; }
  [[nodiscard]] bool is_feed_stalled() const { return feed_monitor_.is_stalled(); }
  /// The voters treat a sink that cannot as unreachable.
  [[nodiscard]] bool can_run_cues() const {
    return presenter_.is_presenting() && !is_feed_stalled();
  }
  /// How long before its cutoff the last release with a cue was made.
  [[nodiscard]] std::optional<Duration> get_release_margin() const { return release_margin_; }

 private:
  [[nodiscard]] ShowTime get_cutoff_time() const;
  [[nodiscard]] ReleaseDecision release_alone();
  [[nodiscard]] std::optional<ReleaseDecision> release_as_member();
  [[nodiscard]] ReleaseDecision ask_surfaces();
  [[nodiscard]] bool has_asserted_epoch() const;
  [[nodiscard]] MemberReport make_member_report() const;
  void release_entries(LogPosition position);
  void report_to_leader();

  NodeContext& context_;
  SinkLog& log_;
  ReferenceClock& clock_;
  Presenter& presenter_;
  TickRecorder& recorder_;
  LeaderLink leader_link_{context_};
  FeedMonitor feed_monitor_{context_, log_.entries, leader_link_};
  std::optional<Duration> release_margin_;
  /// Set for a sink of a pair.
  std::optional<RoundMember> member_;
  SinkEpoch asserted_epoch_;
};

}  // namespace cuelock
