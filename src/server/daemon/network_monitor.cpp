#include "daemon/network_monitor.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace cuelock {
namespace {

/// Every node exchanges about two clock probes with a sink in this time.
constexpr Duration kComparisonInterval = 500ms;
/// The copies that a lagging network owes at the end of one interval arrive in the next.
constexpr int kMinDeficitCount = 2;
/// For a report, and for the state of a link without traffic.
constexpr Duration kObservationLifetime = 1200ms;

}  // namespace

NetworkMonitor::NetworkMonitor(NodeContext& context) : context_(context) {}

void NetworkMonitor::set_network_count(NodeId node, std::size_t count) {
  peers_[node].network_count = count;
}

void NetworkMonitor::count_arrival(NodeId sender, std::size_t network) {
  ++received_counts_.at(network);
  ++peers_[sender].links.at(network).arrival_count;
}

void NetworkMonitor::receive_report(NodeId sender, const NetworkReport& report) {
  const auto is_node = [&](NodeId node) { return context_.rig.has_node(node); };
  if (report.network < kMaxNetworkCount && std::ranges::all_of(report.silent_peers, is_node))
    reports_.at(report.network)[sender] = {report, context_.now};
}

void NetworkMonitor::poll() {
  if (context_.now < interval_end_) return;
  interval_end_ = context_.now + kComparisonInterval;
  if (peers_[context_.id].network_count < kMaxNetworkCount) return;
  close_interval();
  for (std::size_t network = 0; network < kMaxNetworkCount; ++network) {
    const NetworkReport report = make_report(network);
    if (report.silent_peers.empty()) continue;
    receive_report(context_.id, report);
    auto receivers = context_.rig.list_voters_and_sinks();
    std::erase(receivers, context_.id);
    context_.multicast_message(receivers, report, Delivery::kDeferred);
  }
}

void NetworkMonitor::close_interval() {
  for (Peer& peer : peers_ | std::views::values) {
    const auto max_count = std::ranges::max(peer.links, {}, &Link::arrival_count).arrival_count;
    if (max_count == 0) continue;
    const bool was_active = context_.now - peer.active_time < kObservationLifetime;
    peer.active_time = context_.now;
    for (Link& link : peer.links) {
      const int previous_count = was_active ? link.deficit_count : 0;
      link = {.deficit_count = 2 * link.arrival_count < max_count ? previous_count + 1 : 0};
    }
  }
}

NetworkReport NetworkMonitor::make_report(std::size_t network) const {
  NetworkReport report{network};
  for (const auto& [id, peer] : peers_) {
    if (peer.network_count < kMaxNetworkCount ||
        context_.now - peer.active_time >= kObservationLifetime)
      continue;
    const int deficit_count = peer.links.at(network).deficit_count;
    if (deficit_count >= kMinDeficitCount) report.silent_peers.push_back(id);
    // A peer that has had no traffic since the failure proves nothing.
    if (deficit_count == 0 && peer.active_time == context_.now) report.hears_other_peers = true;
  }
  return report;
}

std::vector<NodeId> NetworkMonitor::list_down_nodes(std::size_t network) const {
  auto reports = reports_.at(network) | std::views::filter([&](const auto& entry) {
                   return context_.now - entry.second.time < kObservationLifetime;
                 });
  // A node that hears some peers can receive, so its silent peers cannot send.
  std::set<NodeId> senders;
  for (const auto& [reporter, received] : reports) {
    const auto& peers = received.report.silent_peers;
    if (received.report.hears_other_peers) senders.insert(peers.begin(), peers.end());
  }
  // Any other cannot receive, unless those senders explain its silence.
  std::set<NodeId> nodes = senders;
  for (const auto& [reporter, received] : reports) {
    if (!std::ranges::includes(senders, received.report.silent_peers)) nodes.insert(reporter);
  }
  return {nodes.begin(), nodes.end()};
}

std::vector<NetworkStatus> NetworkMonitor::get_status() const {
  std::vector<NetworkStatus> networks;
  for (const Peer& peer : peers_ | std::views::values) {
    for (auto network = networks.size(); network < peer.network_count; ++network)
      networks.push_back({received_counts_.at(network), list_down_nodes(network)});
  }
  return networks;
}

}  // namespace cuelock
