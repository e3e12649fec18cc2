#pragma once

#include <netinet/in.h>

#include "config/endpoint_resolver.h"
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
  const EndpointResolver& resolver;
  /// Unset while the endpoint is idle.
  std::optional<NodeId> node;
  /// The address to which the sockets are bound.
  sockaddr_in address = resolver.get_address(settings.id);

  [[nodiscard]] sockaddr_in get_address() const { return address; }
  /// Whether the resolver has corrected a provisional address of this machine.
  [[nodiscard]] bool has_new_address() const {
    return resolver.get_address(settings.id).sin_addr.s_addr != address.sin_addr.s_addr;
  }
  /// The same host with a port that the kernel chooses.
  [[nodiscard]] sockaddr_in get_source_address() const {
    return {.sin_family = AF_INET, .sin_addr = get_address().sin_addr};
  }
  [[nodiscard]] sockaddr_in get_node_address(const HostTable& hosts, NodeId id) const {
    return resolver.get_address(get_assigned_endpoint(config, hosts, id));
  }
};

}  // namespace cuelock
