#pragma once

#include "maintenance/local_endpoint.h"
#include "maintenance/messages.h"

namespace cuelock {

/// Sends paced probes on each network to both UDP ports of the voters, the sink and a player's
/// partner. The sink probes every node. Blocks for about 5 ms per peer.
[[nodiscard]] std::vector<LinkMeasurement> measure_links(const LocalEndpoint& endpoint,
                                                         const HostTable& hosts);

/// For two seconds, a sink probes one player of each of its surfaces four times per tick. With the
/// replies, that is the bound of its traffic: 8 packets per surface and tick, on each network.
[[nodiscard]] LoadedLinks measure_loaded_links(const LocalEndpoint& endpoint,
                                               const HostTable& hosts);

}  // namespace cuelock
