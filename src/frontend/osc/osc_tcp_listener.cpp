#include "osc/osc_tcp_listener.h"

#include "control/stream_backlog.h"
#include "osc/osc_framer.h"
#include "system/clock.h"

namespace cuelock {

struct OscTcpListener::Connection {
  Connection(OscTcpListener& listener, Socket connected_socket, OscPeer connected_peer)
      : socket(std::move(connected_socket)),
        peer(std::move(connected_peer)),
        watch(listener.context_.get_hub(), socket.get_descriptor(),
              [&listener, this] { listener.receive_packets(*this); }) {}

  /// Returns whether all has been sent.
  bool flush_output() {
    if (!unsent_bytes.empty()) unsent_bytes.erase(0, socket.send_bytes(unsent_bytes));
    return unsent_bytes.empty();
  }

  Socket socket;
  OscPeer peer;
  OscFramer framer;
  StreamBacklog backlog;
  /// The rest of at most one packet.
  std::string unsent_bytes;
  LocalTime last_input_time = read_monotonic_clock();
  ReadWatch watch;
};

struct OscTcpListener::Listener {
  Listener(OscTcpListener& owner, SocketAddress address)
      : socket(SOCK_STREAM, address),
        watch(owner.context_.get_hub(), socket.get_descriptor(),
              [&owner, this] { owner.accept_connection(socket); }) {}

  Socket socket;
  ReadWatch watch;
};

OscTcpListener::OscTcpListener(AdapterContext& context, std::uint16_t port, PacketHandler on_packet)
    : context_(context), on_packet_(std::move(on_packet)) {
  for (const Ipv4Address address : context.get_addresses())
    listeners_.push_back(std::make_unique<Listener>(*this, SocketAddress{address, port}));
}

OscTcpListener::~OscTcpListener() = default;

void OscTcpListener::send_packet(std::uint64_t connection_id, std::string_view packet) {
  const auto found = connections_.find(connection_id);
  if (found == connections_.end() || !found->second->flush_output()) return;
  auto& connection = *found->second;
  connection.unsent_bytes = connection.framer.frame_packet(packet);
  connection.flush_output();
}

void OscTcpListener::accept_connection(Socket& listener) {
  auto accepted = listener.accept_connection();
  if (!accepted) return;
  auto& [socket, address] = *accepted;
  const auto console = context_.admit_sender(address.host);
  if (!console) return;
  if (connections_.size() == kMaxOscConnectionCount) evict_connection();
  const auto id = ++last_connection_id_;
  connections_[id] =
      std::make_unique<Connection>(*this, std::move(socket), OscPeer{*console, address, id});
}

/// Closes the least recently used connection of the host that has the most, so a panel that leaks
/// connections displaces only its own.
void OscTcpListener::evict_connection() {
  std::map<Ipv4Address, int> connection_counts;
  for (const auto& [id, connection] : connections_)
    ++connection_counts[connection->peer.address.host];
  connections_.erase(std::ranges::min_element(connections_, {}, [&](const auto& entry) {
    return std::pair(-connection_counts[entry.second->peer.address.host],
                     entry.second->last_input_time);
  }));
}

void OscTcpListener::receive_packets(Connection& connection) {
  constexpr std::size_t kMaxBytesPerEvent = 4096;
  std::array<char, kMaxBytesPerEvent> buffer{};
  const auto input = connection.socket.receive_bytes(buffer);
  if (!input) return;
  connection.last_input_time = input->arrival;
  auto arrival =
      connection.backlog.observe_read(context_.get_hub().get_stream_arrival(input->arrival),
                                      input->bytes.size(), read_monotonic_clock());
  arrival =
      connection.backlog.exclude_peer_close(connection.socket.get_descriptor(), arrival, false);
  const auto result = connection.framer.read_packets(input->bytes, [&](std::string_view packet) {
    on_packet_(connection.peer, packet,
               connection.backlog.observe_message(arrival, connection.framer.has_unread_bytes()));
  });
  if (!result)
    context_.report_ignored_input("OSC", connection.peer.console, result.error().message);
  if (!result || input->bytes.empty())
    connections_.erase(connections_.find(connection.peer.connection_id));
}

}  // namespace cuelock
