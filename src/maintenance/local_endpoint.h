#pragma once

#include <netinet/in.h>

#include <span>

#include "config/endpoints.h"

namespace cuelock {

/// The deferred UDP port, which is also the TCP port for maintenance.
[[nodiscard]] inline sockaddr_in get_deferred_address(sockaddr_in address) {
  address.sin_port = htons(ntohs(address.sin_port) + kDeferredPortOffset);
  return address;
}

/// The endpoint of this process, for as long as it runs the same node or stays idle.
struct LocalEndpoint {
  const ClusterConfig& config;
  const NodeConfig& settings;
  /// Those of `list_endpoints`.
  std::span<const sockaddr_in> addresses;
  /// Unset while the endpoint is idle.
  std::optional<NodeId> node;

  [[nodiscard]] sockaddr_in get_address() const { return addresses[settings.id.value]; }
  /// The same host with a port that the kernel chooses.
  [[nodiscard]] sockaddr_in get_source_address() const {
    return {.sin_family = AF_INET, .sin_addr = get_address().sin_addr};
  }
  [[nodiscard]] sockaddr_in get_node_address(const HostTable& hosts, NodeId id) const {
    return addresses[get_assigned_endpoint(config, hosts, id).value];
  }
};

}  // namespace cuelock
