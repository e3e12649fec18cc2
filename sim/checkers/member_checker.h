#pragma once

#include <map>

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// Checks the steps of sink pairs by their markers. A step without its guard shows a wrong picture
/// only after further faults, which few seeds would draw.
class MemberChecker final : public Observer {
 public:
  explicit MemberChecker(Cluster& cluster) : cluster_(cluster), rig_(cluster.get_rig()) {
    cluster.add_observer(*this);
  }

  void observe_member_marker(NodeId sink, const MemberMarker& marker) override;
  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_displayed_tick(const DisplayedTick& displayed) override;

  /// The latest round that any sink has adopted.
  [[nodiscard]] const SinkRound& get_latest_round() const { return rounds_.rbegin()->second.round; }
  /// The last round that stopped every sink: it started an era, or kept entries of lost sinks.
  [[nodiscard]] LogPosition get_interrupting_round() const { return interrupting_round_; }
  /// Whether the latest round names the marker that `sink` has now.
  [[nodiscard]] bool is_member(NodeId sink) const;
  /// Whether its arbiter and witness can decide every held entry without a voter.
  [[nodiscard]] bool can_end_doubt() const;

 private:
  struct RoundHistory {
    SinkRound round;
    /// The highest ones, by member id.
    std::map<Incarnation, LogPosition> holds;
    LogPosition proposal;
    LogPosition latch;
    /// The proposal with which the arbiter has closed the round.
    std::optional<LogPosition> final_proposal;
  };

  void check_arbiter(RoundHistory& history, const MemberState& state) const;
  /// No round moves an entry that an earlier one has latched.
  void check_latches() const;
  [[nodiscard]] MemberMarker read_marker(NodeId sink) const;

  Cluster& cluster_;
  const Rig& rig_;
  std::map<LogPosition, RoundHistory> rounds_{{LogPosition(), RoundHistory()}};
  /// The highest position that a witness has latched or a round has released.
  LogPosition release_;
  LogPosition interrupting_round_;
  /// The last stored one, by member id.
  std::map<Incarnation, MemberState> states_;
};

}  // namespace cuelock::sim
