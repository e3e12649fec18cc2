#pragma once

#include <netinet/in.h>

#include <algorithm>

#include "config/endpoint_resolver.h"
#include "config/endpoints.h"

namespace cuelock {

/// The deferred UDP port, which is also the TCP port for maintenance.
[[nodiscard]] inline HostAddresses get_deferred_addresses(const HostAddresses& addresses) {
  return replace_port(addresses, ntohs(addresses.front().sin_port) + kDeferredPortOffset);
}

/// The endpoint of this process, for as long as it runs the same node or stays idle.
struct LocalEndpoint {
  const ClusterConfig& config;
  const NodeConfig& settings;
  const EndpointResolver& resolver;
  /// Unset while the endpoint is idle.
  std::optional<NodeId> node;
  /// The addresses to which the sockets are bound. At least one has resolved.
  HostAddresses addresses = resolver.get_addresses(settings.id);

  /// Whether the resolver has corrected a provisional address of this machine. A name that resolves
  /// only now does not count: a returning name server would otherwise restart every node at once.
  [[nodiscard]] bool has_new_address() const {
    return !std::ranges::equal(addresses, resolver.get_addresses(settings.id),
                               [](const sockaddr_in& bound, const sockaddr_in& current) {
                                 return !is_resolved(bound) ||
                                        bound.sin_addr.s_addr == current.sin_addr.s_addr;
                               });
  }
  /// The same host with a port that the kernel chooses.
  [[nodiscard]] HostAddresses get_source_addresses() const { return replace_port(addresses, 0); }
  [[nodiscard]] HostAddresses get_node_addresses(const HostTable& hosts, NodeId id) const {
    return resolver.get_addresses(get_assigned_endpoint(config, hosts, id));
  }
};

}  // namespace cuelock
