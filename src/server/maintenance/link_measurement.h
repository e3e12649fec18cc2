#pragma once

#include "maintenance/local_endpoint.h"
#include "maintenance/messages.h"
#include "runtime/udp_socket.h"

namespace cuelock {

/// Sends paced probes from `socket` to both UDP ports of the voters, the sink and a player's
/// partner. The sink probes every node. Blocks for about 5 ms per peer.
[[nodiscard]] std::vector<LinkMeasurement> measure_links(const LocalEndpoint& endpoint,
                                                         const HostTable& hosts, UdpSocket& socket);

}  // namespace cuelock
