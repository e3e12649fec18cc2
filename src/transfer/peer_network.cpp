#include "transfer/peer_network.h"

#include <algorithm>

namespace cuelock {

PeerNetwork make_peer_network(const ClusterConfig& config, NodeId player,
                              std::span<const sockaddr_in> addresses) {
  const Rig& rig = config.rig;
  auto players = rig.list_nodes(Role::kPlayer);
  std::ranges::rotate(players,
                      std::ranges::find(players, rig.get_player(rig.get_surface(player), 0)));
  PeerNetwork network{.local_address = addresses[player.value], .key = config.cluster_key};
  for (const NodeId peer : players) {
    if (peer != player) network.peers.push_back(addresses[peer.value]);
  }
  return network;
}

}  // namespace cuelock
