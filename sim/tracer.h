#pragma once

#include <ostream>

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// Writes one line, starting with the time in seconds, for everything that happens in a cluster.
class Tracer final : public Observer {
 public:
  Tracer(Cluster& cluster, std::ostream& output) : cluster_(cluster), output_(output) {
    cluster.add_observer(*this);
  }

  void observe_fault(std::string_view kind, std::string_view details) override;
  void observe_event(NodeId node, std::string_view name) override;
  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_delivery(NodeId receiver, const DeliveredMessage& delivered) override;
  void observe_request(const Attempt& attempt) override;
  void observe_reply(const Attempt& attempt) override;
  void observe_sink_attempt(const SinkAttempt& attempt) override;
  void observe_level(const LevelAttempt& attempt) override;
  void observe_timecode(const TimecodeFrame& frame) override;
  void observe_member_marker(NodeId sink, const MemberMarker& marker) override;
  void observe_assertion(NodeId sink, const EpochAssertion& assertion) override;
  void observe_sink_tick(NodeId sink, const ClosedTick& tick) override;
  void observe_tick(const ClosedTick& tick) override;

  /// Writes what the final log executes, by show frame.
  void write_executions();

 private:
  void write_line(std::string_view text);
  void write_tick(std::string_view label, const ClosedTick& tick);
  [[nodiscard]] std::string get_name(NodeId node) const {
    return cluster_.get_rig().get_node_name(node);
  }

  Cluster& cluster_;
  std::ostream& output_;
  std::map<NodeId, LogPosition> rounds_;
};

/// With microsecond precision.
[[nodiscard]] std::string format_seconds(Duration duration);

}  // namespace cuelock::sim
