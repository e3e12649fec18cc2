#pragma once

#include <map>
#include <string>
#include <unordered_map>

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// After the last fault, the cluster is ready, redundant and on time again within this.
inline constexpr Duration kRecoveryTimeout = 1s;
/// A restarted or reconnected player or sink puts frames on air within this.
inline constexpr Duration kCatchUpTimeout = 250ms;
inline constexpr Duration kReplyTimeout = 2s;

/// Checks the time windows. Each check applies whenever the nodes and links that it depends on are
/// free of faults, whatever happens to the others. With sink pairs, DisplayChecker judges the
/// ticks.
class TimingChecker final : public Observer {
 public:
  explicit TimingChecker(Cluster& cluster);

  void observe_sink_start(NodeId sink, bool has_marker) override;
  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_delivery(NodeId receiver, const DeliveredMessage& delivered) override;
  void observe_event(NodeId node, std::string_view name) override;
  void observe_request(const Attempt& attempt) override;
  void observe_reply(const Attempt& attempt) override;
  /// A sink that resumed from a player must fetch the complete entries from a voter.
  void observe_sink_tick(NodeId sink, const ClosedTick& tick) override;
  void observe_tick(const ClosedTick& tick) override;

  /// Requires that every voter and the sink report `ready` and, with several voters, `redundant`.
  void check_readiness() const;
  /// When `player` last needed entries that neither the sink nor a reachable source had.
  [[nodiscard]] GlobalTime get_unserved_time(NodeId player) const {
    return unserved_times_[player.value];
  }

 private:
  void schedule_readiness_check();
  void check_recovery() const;
  void record_held_requests(NodeId leader);
  /// Each fault permits one handover to another rack. The cluster is ready again 12 ms later.
  void check_handover(NodeId leader);
  void observe_fetch(NodeId player, NodeId sink, const FetchRequest& fetch);
  /// A leader commits an entry as soon as it knows that a majority has synced it.
  void check_commit_index(NodeId leader, const AppendRequest& request) const;
  void check_cue_deadline(const Attempt& attempt) const;
  /// The end of the last fault of `player`, its media or its link to the sink.
  [[nodiscard]] GlobalTime get_player_fault_end(NodeId player) const;
  /// Whether `source` has had `release`, and been running and connected to `node`, for `duration`.
  [[nodiscard]] bool is_steady_source(NodeId source, NodeId node, LogPosition release,
                                      Duration duration) const;
  [[nodiscard]] bool can_fetch(const NodeList& sources, NodeId node, LogPosition release,
                               Duration duration) const;
  /// False if `player` has answered a fetch after `start` without `release`, has not reported it,
  /// and neither the sink's disk nor a running voter has that entry.
  [[nodiscard]] bool can_obtain_release(LogPosition release, NodeId player, GlobalTime start) const;
  /// From when the voters, their disks and the links between them count as free of faults.
  [[nodiscard]] GlobalTime get_voter_recovery_time() const;

  Cluster& cluster_;
  const Rig& rig_;
  GlobalTime handover_time_{-kForever};
  /// When a leader first held each request of a console that its group does not follow.
  std::map<AttemptId, GlobalTime> hold_times_;
  GlobalTime last_tick_time_;
  GlobalTime last_presentation_time_;
  /// For each sink that lacks the other surfaces' part of the log: the release that it restored
  /// from a player.
  std::map<NodeId, LogPosition> restored_releases_;
  GlobalTime backfill_start_time_{-kForever};
  /// The end of each player's log in its last answer to a fetch, and the time of that answer.
  std::map<NodeId, std::pair<LogPosition, GlobalTime>> served_positions_;
  /// The later of the two positions in each player's last report.
  std::map<NodeId, LogPosition> reported_positions_;
  /// The last tick at which each voter or sink lacked that release, or each player a good record.
  std::vector<GlobalTime> behind_times_ = std::vector<GlobalTime>(rig_.get_node_count());
  /// When each player last asked the sink for entries that the sink lacked for that reason.
  std::vector<GlobalTime> unserved_times_ = std::vector<GlobalTime>(rig_.get_node_count());
  Term leader_term_;
  /// When the leader of `leader_term_` first sent each uncommitted slice, by its last index.
  std::map<LogIndex, GlobalTime> append_times_;
  /// By receiver and follower: the process that replied last, and its highest synced position.
  std::map<std::pair<NodeId, NodeId>, std::pair<Incarnation, LogPosition>> reported_syncs_;
  /// By request_id.
  std::unordered_map<std::string, AttemptId> first_attempts_;
};

}  // namespace cuelock::sim
