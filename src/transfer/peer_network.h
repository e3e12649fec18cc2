#pragma once

#include <netinet/in.h>

#include "config/cluster_config.h"

namespace cuelock {

/// The players with which one player exchanges media.
struct PeerNetwork {
  sockaddr_in local_address{};
  /// In order of preference.
  std::vector<sockaddr_in> peers;
  ClusterKey key{};
};

/// Prefers the partner, then the players after `player`, so that recovering players spread their
/// load. `addresses` has those of `list_endpoints`.
[[nodiscard]] PeerNetwork make_peer_network(const ClusterConfig& config, NodeId player,
                                            std::span<const sockaddr_in> addresses);

}  // namespace cuelock
