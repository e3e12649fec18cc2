#pragma once

#include "model/node.h"

namespace cuelock {

inline constexpr Duration kHeartbeatInterval = 5ms;
/// A longer silence is a fault, and does not predict the next one.
inline constexpr Duration kMaxNoiseGap = 60ms;

/// Decides when a voter campaigns, and when it lets others campaign. The timeout follows the
/// longest recent gap between heartbeats, so it rises on noisy hosts and lossy links.
class ElectionTimer {
 public:
  explicit ElectionTimer(const NodeContext& context);

  void observe_leader(NodeId leader);
  /// Shortens the timeout until the leader is heard again.
  void observe_leader_exit();
  /// Ends the timeout. Without `is_candidate`, this voter only supports others at once.
  void observe_resignation(bool is_candidate);
  /// Requires a poll at least once per `get_max_sleep`. A stall of this voter does not count as the
  /// leader's silence: whatever stalled it may have stalled the leader too.
  void observe_poll(bool has_leader);
  /// A working leader may be silent for `gap`.
  void add_gap(Duration gap);
  /// Called once for each term in which this voter votes. Each further one doubles the timeout.
  void count_election();
  /// Restarts the timeout for an election that is still in progress.
  void restart();
  /// Schedules the next attempt after a campaign has started.
  void start_attempt();
  /// Leaves the next `duration` to another candidate. It succeeds once per lost leader, so that a
  /// candidate that cannot win does not block the others.
  [[nodiscard]] bool defer_attempt(Duration duration);

  [[nodiscard]] LocalTime get_deadline(RecoveryState recovery_state) const;
  /// True while a leader or an election has not timed out, so that pre-votes are refused.
  [[nodiscard]] bool is_leader_expected(bool leader_exited) const;
  [[nodiscard]] bool has_leader_exited() const { return exit_time_.has_value(); }
  [[nodiscard]] LocalTime get_contact_time() const { return contact_time_; }
  /// When the leader's next heartbeat is overdue.
  [[nodiscard]] LocalTime get_overdue_time() const { return contact_time_ + get_max_sleep(); }
  [[nodiscard]] static Duration get_max_sleep();
  /// True once an ordinary election has had time to succeed.
  [[nodiscard]] bool is_recovery_due() const;
  /// The order of the first attempts. The last leader ranks last.
  [[nodiscard]] int get_rank(NodeId voter) const;
  /// The longest gap, less a decay for its age.
  [[nodiscard]] Duration get_peak_gap() const;
  [[nodiscard]] Duration get_timeout() const;

 private:
  const NodeContext& context_;
  NodeId last_leader_;
  LocalTime contact_time_;
  LocalTime poll_time_;
  LocalTime attempt_time_ = kDistantPast;
  std::optional<LocalTime> exit_time_;
  std::optional<LocalTime> deferral_end_;
  bool has_leader_resigned_ = false;
  /// The first attempt after a resignation.
  LocalTime succession_time_ = kDistantFuture;
  int election_count_ = 0;
  Duration peak_gap_;
  LocalTime peak_time_;
};

}  // namespace cuelock
