#pragma once

#include <map>

#include "model/node.h"

namespace cuelock {

/// Finds the failed links among the voters and the sinks. The protocols use some of them only after
/// the leader has failed, so each of these nodes tells all others whom it hears.
class LinkMonitor {
 public:
  explicit LinkMonitor(NodeContext& context) : context_(context) {}

  void receive_report(NodeId sender, const LinkReport& report);
  /// Requests no wake-up, because every node has a step in each tick.
  void poll();

  /// Sets `failed_links`, and clears `redundant` if they and one failed voter could stop the cues.
  void describe_links(ClusterStatus& status) const;

 private:
  struct ReceivedReport {
    LinkReport report;
    LocalTime time;
  };

  [[nodiscard]] bool has_failed(NodeId first, NodeId second) const;
  /// Whether one of `voters` reaches a majority, and through it every sink.
  [[nodiscard]] bool can_elect_leader(const std::vector<NodeId>& voters) const;

  NodeContext& context_;
  /// By sender, including this node.
  std::map<NodeId, ReceivedReport> reports_;
  /// The consecutive intervals in which the receiver of a link has missed a running sender.
  std::map<DirectedLink, int> miss_counts_;
  LocalTime next_report_time_ = kDistantPast;
};

}  // namespace cuelock
