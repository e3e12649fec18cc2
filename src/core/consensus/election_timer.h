#pragma once

#include "model/node.h"

namespace cuelock {

inline constexpr Duration kHeartbeatInterval = 5ms;

/// Decides when a voter campaigns, and when it lets others campaign.
class ElectionTimer {
 public:
  explicit ElectionTimer(const NodeContext& context);

  void observe_leader(NodeId leader);
  /// Shortens the timeout until the leader is heard again.
  void observe_leader_exit();
  /// Called once for each term in which this voter votes. Each further one doubles the timeout.
  void count_election();
  /// Restarts the timeout for an election that is still in progress.
  void restart();
  /// Schedules the next attempt after a campaign has started.
  void start_attempt();

  [[nodiscard]] LocalTime get_deadline(RecoveryState recovery_state) const;
  /// True while a leader or an election has not timed out, so that pre-votes are refused.
  [[nodiscard]] bool is_leader_expected(bool leader_exited) const;
  /// When the leader's next heartbeat is overdue.
  [[nodiscard]] LocalTime get_overdue_time() const;
  /// True once an ordinary election has had time to succeed.
  [[nodiscard]] bool is_recovery_due() const;

 private:
  [[nodiscard]] Duration get_timeout() const;

  const NodeContext& context_;
  NodeId last_leader_;
  LocalTime contact_time_;
  LocalTime attempt_time_ = kDistantPast;
  std::optional<LocalTime> exit_time_;
  int election_count_ = 0;
};

}  // namespace cuelock
