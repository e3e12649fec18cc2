#include "maintenance/link_measurement.h"

#include <algorithm>
#include <thread>

#include "maintenance/host_datagram.h"
#include "runtime/redundant_socket.h"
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

/// One port of a peer, on a network that both hosts have.
struct ProbeTarget {
  std::size_t network = 0;
  sockaddr_in address{};
};

std::vector<ProbeTarget> list_targets(const LocalEndpoint& endpoint, const HostAddresses& peer) {
  std::vector<ProbeTarget> targets;
  while (targets.size() < std::min(endpoint.addresses.size(), peer.size()))
    targets.push_back({targets.size(), peer[targets.size()]});
  return targets;
}

/// Sends probes and matches their replies.
class Prober {
 public:
  explicit Prober(const LocalEndpoint& endpoint)
      : key_(endpoint.config.cluster_key),
        socket_(endpoint.get_source_addresses(), kMaxDatagramBytes) {
    for (std::size_t network = 0; network < kMaxNetworkCount; ++network) {
      if (socket_.find_socket(network) == nullptr) continue;
      auto* const address = reinterpret_cast<sockaddr*>(&reply_addresses_.at(network));
      socklen_t size = sizeof(sockaddr_in);
      check_system_call(::getsockname(socket_.get_descriptor(network), address, &size),
                        "getsockname");
    }
  }

  /// The round trip counts from `start_time`, by default from the send.
  void send_probe(const ProbeTarget& target, std::size_t byte_count,
                  std::optional<LocalTime> start_time = {}) {
    const std::string datagram = seal_host_datagram(
        key_, LinkProbe{reply_addresses_.at(target.network), start_times_.size()}, byte_count);
    start_times_.push_back(start_time.value_or(read_monotonic_clock()));
    round_trips_.emplace_back();
    if (auto* socket = socket_.find_socket(target.network))
      socket->send_batch(target.address, datagram);
  }

  /// The kernel timestamps each reply, so this sleep is not part of a round trip.
  void receive_replies_after(Duration delay) {
    std::this_thread::sleep_for(delay);
    const auto handle_reply = [&](std::string_view datagram, LocalTime arrival, std::size_t) {
      const auto content = open_host_datagram(key_, datagram);
      const auto* reply = content ? std::get_if<LinkProbe>(&*content) : nullptr;
      if (reply == nullptr || reply->index >= start_times_.size()) return;
      round_trips_[reply->index] = arrival - start_times_[reply->index];
    };
    for (bool has_more = true; has_more;)
      has_more = socket_.receive_datagrams(handle_reply, kDistantFuture);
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
  RedundantSocket socket_;
  std::array<sockaddr_in, kMaxNetworkCount> reply_addresses_{};
  std::vector<LocalTime> start_times_;
  std::vector<std::optional<Duration>> round_trips_;
};

/// The players of each surface of `endpoint`'s sink, on each network, indexed by slot.
std::array<std::vector<ProbeTarget>, kSlotCount> list_player_targets(const LocalEndpoint& endpoint,
                                                                     const HostTable& hosts) {
  const Rig& rig = endpoint.config.rig;
  std::array<std::vector<ProbeTarget>, kSlotCount> targets;
  for (const NodeId player : rig.list_nodes(Role::kPlayer)) {
    if (std::ranges::count(rig.list_sinks(rig.get_surface(player)), endpoint.node) == 0) continue;
    std::ranges::copy(list_targets(endpoint, endpoint.get_node_addresses(hosts, player)),
                      std::back_inserter(targets.at(rig.get_slot(player))));
  }
  return targets;
}

}  // namespace

std::vector<LinkMeasurement> measure_links(const LocalEndpoint& endpoint, const HostTable& hosts) {
  std::vector<LinkMeasurement> links;
  std::vector<ProbeTarget> urgent_targets;
  std::vector<ProbeTarget> deferred_targets;
  for (const NodeId peer : list_peers(endpoint)) {
    const HostAddresses addresses = endpoint.get_node_addresses(hosts, peer);
    for (const ProbeTarget& target : list_targets(endpoint, addresses)) {
      links.push_back({.peer = endpoint.config.get_node(peer).name,
                       .sent_count = kRoundCount,
                       .network = target.network});
      urgent_targets.push_back(target);
      deferred_targets.push_back(
          {target.network, get_deferred_addresses(addresses)[target.network]});
    }
  }
  Prober prober(endpoint);
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    for (const ProbeTarget& target : round % 2 == 0 ? urgent_targets : deferred_targets) {
      prober.send_probe(target, kMaxDatagramBytes);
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
  const auto targets = list_player_targets(endpoint, hosts);
  const Duration interval = endpoint.config.rig.frame_rate.get_period() / kLoadRoundsPerTick;
  Prober prober(endpoint);
  // Other programs must not delay a round, and it must not delay a voter or the sink.
  set_thread_priority(Priority::kPlayer);
  LocalTime due_time = read_monotonic_clock();
  for (std::int64_t round = 0; round < kLoadDuration / interval; ++round) {
    const LocalTime start_time = read_monotonic_clock();
    for (const ProbeTarget& target : targets.at(round % kSlotCount))
      prober.send_probe(target, kLoadProbeBytes, start_time);
    // After a stall, the missed rounds must not follow at once.
    due_time = std::max(due_time + interval, start_time + (interval / 2));
    prober.receive_replies_after(due_time - read_monotonic_clock());
  }
  set_thread_priority(Priority::kNormal);
  const auto round_trips = prober.wait_for_replies();

  // The promises need 20 us per message, so a second copy does not raise the limit.
  LoadedLinks links{.fan_out = std::ranges::count(targets.front(), 0U, &ProbeTarget::network)};
  const std::size_t target_count = targets.front().size() + targets.back().size();
  std::vector<Duration> samples;
  for (std::size_t target = 0; target < target_count; ++target) {
    const auto previous_count = samples.size();
    std::int64_t sent_count = 0;
    for (auto index = target; index < round_trips.size(); index += target_count, ++sent_count) {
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
