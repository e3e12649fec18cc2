#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/time.h"
#include "config/control_config.h"
#include "model/arrival.h"
#include "system/file_descriptor.h"

namespace cuelock {

struct SocketAddress {
  Ipv4Address host;
  std::uint16_t port = 0;
  auto operator<=>(const SocketAddress&) const = default;
};

struct ReceivedBytes {
  /// On a TCP connection, empty bytes denote its end.
  std::string_view bytes;
  /// When the kernel received them.
  LocalTime arrival;
  SocketAddress sender;  ///< UDP
  /// Selects the socket for a reply, in the result of AdapterContext::listen_for_datagrams.
  std::size_t address_index = 0;
  /// It was sent to one of `control.broadcast_addresses`, so the other voters have it too.
  bool is_shared = false;
  /// Another datagram had waited before it, and made the socket readable.
  bool has_earlier_input = false;

  [[nodiscard]] Arrival get_datagram_arrival() const {
    return {.latest = arrival, .has_earlier_input = has_earlier_input};
  }
};

/// A non-blocking UDP socket, TCP listener or TCP connection.
class Socket {
 public:
  /// `type` is SOCK_DGRAM or SOCK_STREAM. Throws std::system_error if `address` cannot be bound.
  /// With an `interface_index`, the socket receives only from that interface.
  Socket(int type, SocketAddress address, int interface_index = 0);

  /// Makes later binds to this UDP port fail, on its address and on the wildcard address.
  void reserve_port();
  /// Joins `group` on the interface that has `interface_address`. Returns 0 or an errno value.
  [[nodiscard]] int join_group(Ipv4Address group, Ipv4Address interface_address);

  /// Returns the connection and its peer.
  [[nodiscard]] std::optional<std::pair<Socket, SocketAddress>> accept_connection();
  /// Returns a view of `buffer`, or nothing if no input is waiting.
  [[nodiscard]] std::optional<ReceivedBytes> receive_bytes(std::span<char> buffer);
  /// Returns the number of bytes that the kernel took. UDP needs `recipient`.
  std::size_t send_bytes(std::string_view bytes, SocketAddress recipient = {}) const;
  /// For a UDP socket on a broadcast address. If the host lacked that network when it was bound,
  /// `send_bytes` would use the broadcast address as the source, and fail.
  void send_from_outgoing_interface(std::string_view bytes, SocketAddress recipient) const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  Socket(FileDescriptor descriptor, LocalTime last_arrival)
      : descriptor_(std::move(descriptor)), last_arrival_(last_arrival) {}

  FileDescriptor descriptor_;
  LocalTime last_arrival_;
};

}  // namespace cuelock
