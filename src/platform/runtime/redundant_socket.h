#pragma once

#include <array>

#include "runtime/udp_socket.h"
#include "system/address.h"

namespace cuelock {

/// One UDP port on each network of a host. Each network has its own socket and thus its own send
/// buffer, so the packets that wait for a dead one cannot displace those of the other.
class RedundantSocket {
 public:
  using DatagramHandler =
      std::function<void(std::string_view datagram, LocalTime arrival, std::size_t network)>;

  /// Omits a network whose address has not resolved. Throws as UdpSocket does.
  RedundantSocket(const HostAddresses& addresses, std::size_t segment_bytes);

  /// UdpSocket::send_batch on every network that both hosts have.
  void send_batch(const HostAddresses& addresses, std::string_view batch);
  /// Handles some datagrams in the order of their arrival, so that the first copy of each is the
  /// earliest. Returns whether more that arrived before `deadline` may be waiting.
  bool receive_datagrams(const DatagramHandler& handler, LocalTime deadline);

  /// Null for an omitted network.
  [[nodiscard]] UdpSocket* find_socket(std::size_t network) const {
    return sockets_.at(network).get();
  }
  /// -1, which poll(2) ignores, for an omitted network.
  [[nodiscard]] int get_descriptor(std::size_t network) const {
    return sockets_.at(network) ? sockets_.at(network)->get_descriptor() : -1;
  }

 private:
  [[nodiscard]] LocalTime get_next_arrival(std::size_t network) const {
    return sockets_.at(network) ? sockets_.at(network)->get_next_arrival() : kDistantFuture;
  }

  std::array<std::unique_ptr<UdpSocket>, kMaxNetworkCount> sockets_;
};

}  // namespace cuelock
