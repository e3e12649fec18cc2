#pragma once

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// The mute is a regular register: each tick has the value of a write that no acknowledged,
/// strictly later write has replaced.
class MuteChecker final : public Observer {
 public:
  explicit MuteChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void observe_sink_start(NodeId sink, bool has_marker) override;
  void observe_event(NodeId node, std::string_view name) override;
  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_request(const Attempt& attempt) override;
  void observe_reply(const Attempt& attempt) override;
  void observe_sink_attempt(const SinkAttempt& attempt) override;
  void observe_sink_tick(NodeId sink, const ClosedTick& tick) override;
  void observe_displayed_tick(const DisplayedTick& displayed) override;
  void observe_tick(const ClosedTick& tick) override;

 private:
  struct Write {
    bool muted = false;
    /// When it had certainly taken effect. An unconfirmed write may do so at any later time.
    GlobalTime end = kNever;
    /// Identifies the SinkAttempt, or the Attempt of a panic.
    const void* attempt = nullptr;
  };

  /// A write that a replaced sink has acknowledged, and that its voter must repeat to the
  /// successor.
  struct ForwardedWrite {
    const SinkAttempt* attempt = nullptr;
    ShowTime era;
    GlobalTime unreachable_time;
  };

  [[nodiscard]] bool has_stalled_panic(NodeId voter) const;
  void replace_writes_before(GlobalTime time);
  void check_forwarded_writes();

  Cluster& cluster_;
  std::vector<const Attempt*> panics_;
  std::vector<ForwardedWrite> forwarded_writes_;
  /// The era of each voter's last command, and of the current sink.
  std::map<NodeId, ShowTime> eras_;
  std::vector<Write> writes_{{false, GlobalTime()}};
  /// True for an era that only a replaced sink has used so far.
  std::map<ShowTime, bool> pending_eras_{{ShowTime(), false}};
  /// Unset during the first run of every sink.
  std::optional<GlobalTime> sink_restart_time_;
  std::set<NodeId> started_sinks_;
  /// With sink pairs, by tick: whether a write explained an unmuted and a muted output.
  std::map<ShowFrame, std::array<bool, 2>> explained_values_;
  bool has_era_ = false;
  /// The latest submission of an acknowledged write.
  GlobalTime replacement_time_;
};

}  // namespace cuelock::sim
