#include "maintenance/link_measurement.h"

#include <algorithm>
#include <thread>

#include "maintenance/host_datagram.h"
#include "runtime/scheduling.h"
#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Even rounds probe the urgent port, and odd ones the deferred port.
constexpr std::size_t kRoundCount = 16;
constexpr Duration kProbeInterval = 200us;
/// A node reads its deferred port at least once per frame, at 1 fps or more.
constexpr Duration kReplyTimeout = 1200ms;

constexpr Duration kLoadDuration = 2s;
constexpr int kLoadRoundsPerTick = 4;
/// About the size of a record or an announcement.
constexpr std::size_t kLoadProbeBytes = 128;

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

/// Sends probes and matches their replies.
class Prober {
 public:
  Prober(const ClusterKey& key, UdpSocket& socket) : key_(key), socket_(socket) {
    socklen_t size = sizeof reply_address_;
    check_system_call(
        ::getsockname(socket.get_descriptor(), reinterpret_cast<sockaddr*>(&reply_address_), &size),
        "getsockname");
  }

  /// The round trip counts from `start_time`, by default from the send.
  void send_probe(const sockaddr_in& address, std::size_t byte_count,
                  std::optional<LocalTime> start_time = {}) {
    const std::string datagram =
        seal_host_datagram(key_, LinkProbe{reply_address_, start_times_.size()}, byte_count);
    start_times_.push_back(start_time.value_or(read_monotonic_clock()));
    round_trips_.emplace_back();
    socket_.send_batch(address, datagram);
  }

  /// The kernel timestamps each reply, so this sleep is not part of a round trip.
  void receive_replies_after(Duration delay) {
    std::this_thread::sleep_for(delay);
    const auto handle_reply = [&](std::string_view datagram, LocalTime arrival) {
      const auto content = open_host_datagram(key_, datagram);
      const auto* reply = content ? std::get_if<LinkProbe>(&*content) : nullptr;
      if (reply == nullptr || reply->index >= start_times_.size()) return;
      round_trips_[reply->index] = arrival - start_times_[reply->index];
    };
    for (bool has_more = true; has_more;) has_more = socket_.receive_datagrams(handle_reply);
  }

  /// The round trip of each probe, in the order of sending; unset if it was lost.
  std::vector<std::optional<Duration>> wait_for_replies() {
    const LocalTime deadline = read_monotonic_clock() + kReplyTimeout;
    for (bool has_timed_out = false;
         !has_timed_out &&
         !std::ranges::all_of(round_trips_, &std::optional<Duration>::has_value);) {
      has_timed_out = read_monotonic_clock() > deadline;
      receive_replies_after(kProbeInterval);
    }
    return round_trips_;
  }

 private:
  const ClusterKey& key_;
  UdpSocket& socket_;
  sockaddr_in reply_address_{};
  std::vector<LocalTime> start_times_;
  std::vector<std::optional<Duration>> round_trips_;
};

/// The players of each surface of `endpoint`'s sink, indexed by slot and then by surface.
std::array<std::vector<sockaddr_in>, kSlotCount> list_player_addresses(
    const LocalEndpoint& endpoint, const HostTable& hosts) {
  const Rig& rig = endpoint.config.rig;
  std::array<std::vector<sockaddr_in>, kSlotCount> addresses;
  for (const NodeId player : rig.list_nodes(Role::kPlayer)) {
    if (std::ranges::count(rig.list_sinks(rig.get_surface(player)), endpoint.node) > 0)
      addresses.at(rig.get_slot(player)).push_back(endpoint.get_node_address(hosts, player));
  }
  return addresses;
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
  Prober prober(endpoint.config.cluster_key, socket);
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    for (const sockaddr_in& address : addresses) {
      prober.send_probe(round % 2 == 0 ? address : get_deferred_address(address),
                        kMaxDatagramBytes);
      prober.receive_replies_after(kProbeInterval);
    }
  }
  const auto round_trips = prober.wait_for_replies();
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

LoadedLinks measure_loaded_links(const LocalEndpoint& endpoint, const HostTable& hosts) {
  const auto addresses = list_player_addresses(endpoint, hosts);
  const Duration interval = endpoint.config.rig.frame_rate.get_period() / kLoadRoundsPerTick;
  UdpSocket socket(endpoint.get_source_address(), kMaxDatagramBytes);
  Prober prober(endpoint.config.cluster_key, socket);
  // Other programs must not delay a round, and it must not delay a voter or the sink.
  set_thread_priority(Priority::kPlayer);
  LocalTime due_time = read_monotonic_clock();
  for (std::int64_t round = 0; round < kLoadDuration / interval; ++round) {
    const LocalTime start_time = read_monotonic_clock();
    for (const sockaddr_in& address : addresses.at(round % kSlotCount))
      prober.send_probe(address, kLoadProbeBytes, start_time);
    // After a stall, the missed rounds must not follow at once.
    due_time = std::max(due_time + interval, start_time + (interval / 2));
    prober.receive_replies_after(due_time - read_monotonic_clock());
  }
  set_thread_priority(Priority::kNormal);
  const auto round_trips = prober.wait_for_replies();

  LoadedLinks links{.fan_out = std::ssize(addresses.front())};
  const std::size_t player_count = addresses.front().size() * kSlotCount;
  std::vector<Duration> samples;
  for (std::size_t player = 0; player < player_count; ++player) {
    const auto previous_count = samples.size();
    std::int64_t sent_count = 0;
    for (auto index = player; index < round_trips.size(); index += player_count, ++sent_count) {
      if (const auto& round_trip = round_trips[index]) samples.push_back(*round_trip);
    }
    if (samples.size() > previous_count) links.sent_count += sent_count;
  }
  links.lost_count = links.sent_count - std::ssize(samples);
  std::ranges::sort(samples);
  if (!samples.empty()) links.median_round_trip_us = samples[samples.size() / 2] / 1us;
  return links;
}

}  // namespace cuelock
