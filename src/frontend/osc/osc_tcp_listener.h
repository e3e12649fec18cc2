#pragma once

#include "adapter/adapter_context.h"
#include "adapter/read_watch.h"

namespace cuelock {

inline constexpr std::size_t kMaxOscConnectionCount = 32;

/// Where a packet came from, and where its replies go.
struct OscPeer {
  std::string console;
  SocketAddress address;
  /// 0 for UDP. An id is never reused.
  std::uint64_t connection_id = 0;
  /// For UDP: ReceivedBytes::address_index.
  std::size_t address_index = 0;
  /// Set if `is_shared`.
  std::uint64_t datagram_hash = 0;
  /// ReceivedBytes::is_shared
  bool is_shared = false;
  /// The shared packet waited through a stall, in which another voter may have become the leader.
  bool is_stale = false;
};

/// The TCP connections of the OSC server.
class OscTcpListener {
 public:
  using PacketHandler =
      std::function<void(const OscPeer&, std::string_view packet, Arrival arrival)>;

  OscTcpListener(AdapterContext& context, std::uint16_t port, PacketHandler on_packet);
  ~OscTcpListener();

  /// Drops `packet` if the connection is closed or its socket buffer is full. Many consoles never
  /// read, and closing their connection or pausing its input would lose a GO.
  void send_packet(std::uint64_t connection_id, std::string_view packet);
  [[nodiscard]] bool is_connected(std::uint64_t connection_id) const {
    return connections_.contains(connection_id);
  }

 private:
  struct Connection;
  struct Listener;

  void accept_connection(Socket& listener);
  void evict_connection();
  void receive_packets(Connection& connection);

  AdapterContext& context_;
  PacketHandler on_packet_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::uint64_t last_connection_id_ = 0;
  std::map<std::uint64_t, std::unique_ptr<Connection>> connections_;
};

}  // namespace cuelock
