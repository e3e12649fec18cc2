#pragma once

// Datagrams for an endpoint, whichever node it runs, if any. They share the cluster's UDP ports and
// key. They need no session and no replay window: an assignment is idempotent, and a probe changes
// no state.

#include <netinet/in.h>

#include <variant>

#include "config/cluster_config.h"
#include "wire/secure_channel.h"

namespace cuelock {

/// The receiver returns the datagram unchanged to `reply_address`.
struct LinkProbe {
  sockaddr_in reply_address{};
  std::uint64_t index = 0;
};

/// Only a committed HostAssignment is ever sent.
using HostDatagram = std::variant<HostAssignment, LinkProbe>;

/// A probe is padded to `probe_bytes`: by default the largest cluster datagram, which tests the
/// MTU.
[[nodiscard]] std::string seal_host_datagram(const ClusterKey& key, const HostDatagram& content,
                                             std::size_t probe_bytes = kMaxDatagramBytes);
/// Unset for any other datagram, and for one with another key.
[[nodiscard]] std::optional<HostDatagram> open_host_datagram(const ClusterKey& key,
                                                             std::string_view datagram);

}  // namespace cuelock
