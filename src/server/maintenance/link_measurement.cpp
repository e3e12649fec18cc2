#include "maintenance/link_measurement.h"

#include <algorithm>
#include <thread>

#include "maintenance/host_datagram.h"
#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Even rounds probe the urgent port, and odd ones the deferred port.
constexpr std::size_t kRoundCount = 16;
constexpr Duration kProbeInterval = 200us;
/// A node reads its deferred port at least once per frame, at 1 fps or more.
constexpr Duration kReplyTimeout = 1200ms;

std::vector<NodeId> list_peers(const LocalEndpoint& endpoint) {
  const Rig& rig = endpoint.config.rig;
  std::vector<NodeId> peers;
  for (const NodeId peer : rig.list_nodes()) {
    if (peer == endpoint.node) continue;
    if (!rig.is_player(peer) || (endpoint.node && rig.is_sink(*endpoint.node)) ||
        endpoint.node == rig.get_partner(peer)) {
      peers.push_back(peer);
    }
  }
  return peers;
}

/// The round trip of each probe, by round and then by peer; unset if it was lost.
std::vector<std::optional<Duration>> exchange_probes(const ClusterKey& key, UdpSocket& socket,
                                                     std::span<const sockaddr_in> peers) {
  LinkProbe probe;
  socklen_t size = sizeof probe.reply_address;
  check_system_call(::getsockname(socket.get_descriptor(),
                                  reinterpret_cast<sockaddr*>(&probe.reply_address), &size),
                    "getsockname");
  std::vector<LocalTime> send_times;
  std::vector<std::optional<Duration>> round_trips(kRoundCount * peers.size());
  const auto handle_reply = [&](std::string_view datagram, LocalTime arrival) {
    const auto content = open_host_datagram(key, datagram);
    const auto* reply = content ? std::get_if<LinkProbe>(&*content) : nullptr;
    if (reply == nullptr || reply->index >= send_times.size()) return;
    round_trips[reply->index] = arrival - send_times[reply->index];
  };
  while (!std::ranges::all_of(round_trips, &std::optional<Duration>::has_value)) {
    if (probe.index < round_trips.size()) {
      const sockaddr_in& peer = peers[probe.index % peers.size()];
      const bool is_urgent = probe.index / peers.size() % 2 == 0;
      const std::string datagram = seal_host_datagram(key, probe);
      send_times.push_back(read_monotonic_clock());
      socket.send_batch(is_urgent ? peer : get_deferred_address(peer), datagram);
      ++probe.index;
    }
    std::this_thread::sleep_for(kProbeInterval);
    const bool has_timed_out = probe.index == round_trips.size() &&
                               read_monotonic_clock() > send_times.back() + kReplyTimeout;
    for (bool has_more = true; has_more;) has_more = socket.receive_datagrams(handle_reply);
    if (has_timed_out) break;
  }
  return round_trips;
}

}  // namespace

std::vector<LinkMeasurement> measure_links(const LocalEndpoint& endpoint, const HostTable& hosts,
                                           UdpSocket& socket) {
  std::vector<LinkMeasurement> links;
  std::vector<sockaddr_in> addresses;
  for (const NodeId peer : list_peers(endpoint)) {
    links.push_back({endpoint.config.get_node(peer).name, kRoundCount});
    addresses.push_back(endpoint.get_node_address(hosts, peer));
  }
  const auto round_trips = exchange_probes(endpoint.config.cluster_key, socket, addresses);
  for (std::size_t index = 0; index < links.size(); ++index) {
    std::vector<Duration> urgent_round_trips;
    for (std::size_t round = 0; round < kRoundCount; ++round) {
      const auto& round_trip = round_trips[(round * links.size()) + index];
      if (!round_trip) ++links[index].lost_count;
      if (round_trip && round % 2 == 0) urgent_round_trips.push_back(*round_trip);
    }
    if (urgent_round_trips.empty()) continue;
    // The longer ones include the time for which a process waited for a core.
    links[index].min_round_trip_us = std::ranges::min(urgent_round_trips) / 1us;
  }
  return links;
}

}  // namespace cuelock
