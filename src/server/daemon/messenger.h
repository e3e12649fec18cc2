#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "model/node.h"
#include "runtime/udp_socket.h"
#include "wire/secure_channel.h"

namespace cuelock {

/// Carries one node's messages as authenticated UDP datagrams. Deferred messages use a second
/// socket, on which the event loop does not wait. Probes leave from a third, which gets their
/// errors.
class Messenger {
 public:
  /// Gets each datagram that the SecureChannel rejects, and returns whether it was valid.
  using FallbackHandler = std::function<bool(std::string_view datagram)>;

  /// `addresses` is indexed by `Rig::get_node_index`.
  Messenger(NodeContext& context, const SecureChannel::Key& key,
            std::span<const sockaddr_in> addresses, FallbackHandler fallback = {});

  /// Delivers the waiting messages, and sets `context.now` to a time before which no other arrived.
  void receive_messages(Node& node);
  /// Empties the outbox: sends the urgent messages and queues the deferred ones.
  void send_messages();
  /// Sends a few of the queued messages. Returns whether any remain.
  bool send_deferred();
  void send_datagram(const sockaddr_in& address, std::string_view datagram) {
    socket_.send_batch(address, datagram);
  }
  void set_address(NodeId node, const sockaddr_in& address);
  /// Sends the node's messages to `address` from now on, and ignores its earlier hosts.
  void move_node(const HostAssignment& assignment, const sockaddr_in& address);

  /// Call this when the probe socket has an error.
  void receive_probe_error(Node& node);

  [[nodiscard]] int get_probe_descriptor() const {
    return probe_socket_ ? probe_socket_->get_descriptor() : -1;
  }
  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }
  /// Indexed like `list_message_types`.
  [[nodiscard]] const std::vector<DatagramCount>& get_datagram_counts() const {
    return datagram_counts_;
  }

 private:
  struct EncodedMessage {
    std::size_t type_index = 0;
    std::string bytes;
  };

  struct Route {
    NodeId destination;
    sockaddr_in address;
    UdpSocket* socket = nullptr;
    /// The messages of the last flush that had any for this route. They are sent again if the peer
    /// turns out to have restarted, which saves the protocol a timeout.
    std::vector<std::shared_ptr<const EncodedMessage>> messages;
    LocalTime flush_time;
    bool is_queued = false;
  };

  /// Returns whether more datagrams that arrived before `deadline` may be waiting.
  bool receive_datagrams(Node& node, Delivery delivery, LocalTime deadline);
  void handle_datagram(Node& node, std::string_view datagram, LocalTime arrival, Delivery delivery);
  void transmit_messages(Route& route);
  Route& get_route(NodeId destination, Delivery delivery) {
    return routes_.at(context_.rig.get_node_index(destination))
        .at(static_cast<std::size_t>(delivery));
  }

  NodeContext& context_;
  /// Indexed like the addresses, then by Delivery.
  std::vector<std::array<Route, 3>> routes_;
  UdpSocket socket_;
  UdpSocket deferred_socket_;
  std::optional<UdpSocket> probe_socket_;  ///< Only voters have one.
  SecureChannel channel_;
  FallbackHandler fallback_;

  std::deque<Route*> deferred_routes_;
  std::string send_buffer_;
  std::vector<DatagramCount> datagram_counts_;
  LocalTime next_warning_time_ = kDistantPast;
};

}  // namespace cuelock
