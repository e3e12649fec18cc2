#pragma once

#include <netinet/in.h>

#include "config/endpoint_resolver.h"

namespace cuelock {

/// The players with which one player exchanges media.
struct PeerNetwork {
  const EndpointResolver& resolver;
  HostAddresses local_addresses;
  /// Endpoints, in order of preference.
  std::vector<NodeId> peers;
  ClusterKey key{};
};

/// Prefers the partner, then the players after `player`, so that recovering players spread their
/// load.
[[nodiscard]] PeerNetwork make_peer_network(const ClusterConfig& config, NodeId player,
                                            const EndpointResolver& resolver);

}  // namespace cuelock
