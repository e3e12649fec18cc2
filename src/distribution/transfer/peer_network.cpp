#include "transfer/peer_network.h"

#include <algorithm>

#include "config/endpoints.h"

namespace cuelock {

PeerNetwork make_peer_network(const ClusterConfig& config, NodeId player,
                              const EndpointResolver& resolver) {
  const Rig& rig = config.rig;
  auto players = rig.list_nodes(Role::kPlayer);
  std::ranges::rotate(players,
                      std::ranges::find(players, rig.get_player(rig.get_surface(player), 0)));
  // Any spare may become a player. Until then it refuses connections.
  for (const NodeConfig& spare : config.spares) players.push_back(spare.id);
  const NodeId endpoint = get_assigned_endpoint(config, config.hosts, player);
  std::erase(players, endpoint);
  return {resolver, resolver.get_addresses(endpoint), players, config.cluster_key};
}

}  // namespace cuelock
