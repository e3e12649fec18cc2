#pragma once

#include "sim/checkers/member_checker.h"
#include "sim/checkers/timing_checker.h"

namespace cuelock::sim {

/// With sink pairs, decides whether a display may be blank, and how long a sink may be in doubt.
class DisplayChecker final : public Observer {
 public:
  DisplayChecker(Cluster& cluster, const MemberChecker& members, const TimingChecker& timing);

  void observe_member_marker(NodeId sink, const MemberMarker& marker) override;
  void observe_sink_tick(NodeId sink, const ClosedTick& tick) override;
  void observe_displayed_tick(const DisplayedTick& displayed) override;

 private:
  struct SinkHistory {
    /// The latest round at the sink's last output.
    LogPosition output_round;
    GlobalTime output_time;
    /// The outputs before and after its last gap of over kCatchUpTimeout.
    std::pair<GlobalTime, GlobalTime> last_outage;
    /// Its first output as a presenter.
    GlobalTime first_output_time;
    /// Of its last run of outputs in doubt.
    GlobalTime doubt_start;
    GlobalTime doubt_end;
    bool is_in_doubt = false;
    /// The earliest frame of its undecided entries.
    std::optional<ShowFrame> doubt_frame;
    /// When it last adopted a round that has no member of its pair, which no surface requires.
    GlobalTime dismissal_time{-kForever};
  };

  /// Tracks `quiet_time_`, and treats a lack of ticks as blank ticks.
  void poll();
  void check_blank(SurfaceId surface, ShowFrame tick, GlobalTime start) const;
  void check_doubt(NodeId sink) const;
  /// Whether `round` has no member of the pair of `sink`, and its surfaces are all optional or out
  /// of service.
  [[nodiscard]] bool is_dismissed(NodeId sink, const SinkRound& round) const;
  /// Whether `sink` is a member that has presented since it joined and since the last interruption.
  [[nodiscard]] bool is_presenter(NodeId sink) const;
  /// Since when the processes of `nodes` and the links between them have had no fault.
  [[nodiscard]] GlobalTime get_fault_end(const NodeList& nodes) const;
  [[nodiscard]] GlobalTime get_player_fault_end(NodeId player, NodeId sink) const;
  /// Whether every fault of a voter or sink since `quiet_time_` has hit `domain` or one of its
  /// links.
  [[nodiscard]] bool contains_every_fault(const NodeList& domain) const;

  Cluster& cluster_;
  const Rig& rig_;
  const MemberChecker& members_;
  const TimingChecker& timing_;
  /// The groups of voters and sinks whose failure no display may show.
  std::vector<NodeList> failure_domains_;
  std::map<NodeId, SinkHistory> sinks_;
  /// When no voter or sink had last had a fault for kRecoveryTimeout.
  GlobalTime quiet_time_;
  GlobalTime display_time_;
  ShowFrame last_tick_;
};

}  // namespace cuelock::sim
