#pragma once

#include <array>
#include <map>

#include "model/node.h"
#include "system/address.h"

namespace cuelock {

/// Finds the hosts that have lost one of two networks. It only reports them: every datagram is sent
/// on both networks regardless.
///
/// Each node compares the arrivals from each peer on the two networks, so no probes are needed.
/// While some are missing it tells the voters and the sinks, which attribute the failed links to
/// hosts.
class NetworkMonitor {
 public:
  explicit NetworkMonitor(NodeContext& context);

  /// Only the links between two hosts with both networks are compared.
  void set_network_count(NodeId node, std::size_t count);
  /// Call this for each copy of a datagram.
  void count_arrival(NodeId sender, std::size_t network);
  void receive_report(NodeId sender, const NetworkReport& report);
  /// Requests no wake-up, because every node has a step in each tick.
  void poll();

  [[nodiscard]] std::vector<NetworkStatus> get_status() const;

 private:
  struct Link {
    std::int64_t arrival_count = 0;  ///< In this interval.
    /// The consecutive intervals with traffic in which most copies were missing.
    int deficit_count = 0;
  };
  struct Peer {
    std::size_t network_count = 1;
    std::array<Link, kMaxNetworkCount> links;
    /// The end of the last interval with traffic.
    LocalTime active_time = kDistantPast;
  };
  struct ReceivedReport {
    NetworkReport report;
    LocalTime time;
  };

  void close_interval();
  [[nodiscard]] NetworkReport make_report(std::size_t network) const;
  [[nodiscard]] std::vector<NodeId> list_down_nodes(std::size_t network) const;

  NodeContext& context_;
  std::map<NodeId, Peer> peers_;
  std::array<std::int64_t, kMaxNetworkCount> received_counts_{};
  /// By network and sender, including this node.
  std::array<std::map<NodeId, ReceivedReport>, kMaxNetworkCount> reports_;
  LocalTime interval_end_ = kDistantPast;
};

}  // namespace cuelock
