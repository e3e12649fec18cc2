#include "runtime/redundant_socket.h"

#include <algorithm>

namespace cuelock {

RedundantSocket::RedundantSocket(const HostAddresses& addresses, std::size_t segment_bytes) {
  for (std::size_t network = 0; network < addresses.size(); ++network) {
    if (is_resolved(addresses[network]))
      sockets_.at(network) = std::make_unique<UdpSocket>(addresses[network], segment_bytes);
  }
}

void RedundantSocket::send_batch(const HostAddresses& addresses, std::string_view batch) {
  for (std::size_t network = 0; network < addresses.size(); ++network) {
    if (const auto& socket = sockets_.at(network)) socket->send_batch(addresses[network], batch);
  }
}

bool RedundantSocket::receive_datagrams(const DatagramHandler& handler, LocalTime deadline) {
  static_assert(kMaxNetworkCount == 2);
  const auto has_backlog = [&](const std::unique_ptr<UdpSocket>& socket) {
    return socket && socket->may_have_more_packets() && socket->get_last_arrival() < deadline;
  };
  for (const auto& socket : sockets_) {
    if (socket) socket->receive_packets();
  }
  while (true) {
    const std::size_t network = get_next_arrival(1) < get_next_arrival(0) ? 1 : 0;
    if (get_next_arrival(network) == kDistantFuture)
      return std::ranges::any_of(sockets_, has_backlog);
    const auto handle_datagram = [&](std::string_view datagram, LocalTime arrival) {
      handler(datagram, arrival, network);
    };
    const auto& socket = sockets_.at(network);
    socket->deliver_packet(std::cref(handle_datagram));
    // The kernel may hold packets of this network that precede the buffered ones of the other.
    if (get_next_arrival(network) == kDistantFuture &&
        get_next_arrival(1 - network) != kDistantFuture && has_backlog(socket))
      socket->receive_packets();
  }
}

}  // namespace cuelock
