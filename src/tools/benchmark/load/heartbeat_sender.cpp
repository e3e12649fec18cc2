#include "benchmark/load/heartbeat_sender.h"

#include <thread>

#include "system/address.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// Real processes draw 64 random bits.
constexpr Incarnation kIncarnation(1);

std::vector<HostAddresses> resolve_nodes(const ClusterConfig& config) {
  std::vector<HostAddresses> addresses;
  for (const auto& node : config.nodes) {
    auto& node_addresses = addresses.emplace_back();
    for (const auto& host : node.list_hosts())
      node_addresses.push_back(unwrap_result(resolve_address(host, node.cluster_port)));
  }
  return addresses;
}

}  // namespace

HeartbeatSender::HeartbeatSender(const ClusterConfig& config, NodeId player)
    : context_{config.rig, player, kIncarnation, read_slewed_clock()},
      messenger_(context_, config.cluster_key, resolve_nodes(config)) {}

void HeartbeatSender::send_until(LocalTime deadline) {
  constexpr Duration kInterval = Duration(1s) / kMessagesPerSecond;
  for (auto send_time = read_slewed_clock(); read_slewed_clock() < deadline;
       send_time += kInterval) {
    std::this_thread::sleep_for(send_time - read_slewed_clock());
    messenger_.receive_messages(*this);
    poll();
    messenger_.send_messages();
    messenger_.send_deferred();
  }
}

void HeartbeatSender::poll() {
  ++message_count_;
  const MediaStatus status{.version = context_.rig.media_version,
                           .verified_bytes = message_count_,
                           .total_bytes = message_count_};
  for (const NodeId sink : context_.rig.list_sinks(context_.rig.get_surface(context_.id))) {
    if (message_count_ % 2 == 1) {
      context_.send_message(sink, PlayerReport{}, Delivery::kUrgent);
    } else {
      context_.send_message(sink, MediaReport{{{context_.id, status}}}, Delivery::kDeferred);
    }
  }
}

}  // namespace cuelock
