#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "daemon/link_monitor.h"
#include "daemon/network_monitor.h"
#include "runtime/redundant_socket.h"
#include "wire/secure_channel.h"

namespace cuelock {

/// Carries one node's messages as authenticated UDP datagrams. Deferred messages use a second
/// socket, on which the event loop does not wait. Probes leave from a third, which gets their
/// errors. Each datagram is sealed once and sent on both networks, and the SecureChannel drops the
/// copy that arrives second.
class Messenger {
 public:
  /// Gets each datagram that the SecureChannel rejects, and returns whether it was valid.
  using FallbackHandler = std::function<bool(std::string_view datagram, std::size_t network)>;

  /// `addresses` is indexed by `Rig::get_node_index`.
  Messenger(NodeContext& context, const SecureChannel::Key& key,
            std::span<const HostAddresses> addresses, FallbackHandler fallback = {});

  /// Delivers the waiting messages, and sets `context.now` to a time before which no other arrived.
  void receive_messages(Node& node);
  /// Empties the outbox: sends the urgent messages and queues the deferred ones.
  void send_messages();
  /// Sends a few of the queued messages. Returns whether any remain.
  bool send_deferred();
  /// `network` must be one on which a datagram has arrived.
  void send_datagram(std::size_t network, const sockaddr_in& address, std::string_view datagram) {
    socket_.find_socket(network)->send_batch(address, datagram);
  }
  void set_addresses(NodeId node, const HostAddresses& addresses);
  /// Sends the node's messages to `addresses` from now on, and ignores its earlier hosts.
  void move_node(const HostAssignment& assignment, const HostAddresses& addresses);

  /// Call this when the probe socket of `network` has an error.
  void receive_probe_error(Node& node, std::size_t network);

  /// These two return -1 if there is no such socket.
  [[nodiscard]] int get_probe_descriptor(std::size_t network) const {
    return probe_socket_.get_descriptor(network);
  }
  [[nodiscard]] int get_descriptor(std::size_t network) const {
    return socket_.get_descriptor(network);
  }
  /// Adds the datagram counts and the state of the networks and the links.
  void describe_traffic(ClusterStatus& status) const;
  /// Indexed like `list_message_types`.
  [[nodiscard]] const std::vector<DatagramCount>& get_datagram_counts() const {
    return datagram_counts_;
  }

 private:
  struct EncodedMessage {
    std::size_t type_index = 0;
    std::string bytes;
  };

  using MessageList = std::vector<std::shared_ptr<const EncodedMessage>>;
  /// The receivers of a multicast share its bundles.
  using BundleCache = std::map<MessageList, MessageList::value_type>;

  struct Route {
    NodeId destination;
    RedundantSocket* socket = nullptr;
    HostAddresses addresses;
    /// The messages of the last flush that had any for this route. They are sent again if the peer
    /// turns out to have restarted, which saves the protocol a timeout.
    MessageList messages;
    LocalTime flush_time;
    bool is_queued = false;
  };

  /// Returns whether more datagrams that arrived before `deadline` may be waiting.
  bool receive_datagrams(Node& node, Delivery delivery, LocalTime deadline);
  void handle_datagram(Node& node, std::string_view datagram, LocalTime arrival, Delivery delivery,
                       std::size_t network);
  [[nodiscard]] static MessageList bundle_messages(const MessageList& messages, BundleCache& cache);
  void transmit_messages(Route& route);
  Route& get_route(NodeId destination, Delivery delivery) {
    return routes_.at(context_.rig.get_node_index(destination))
        .at(static_cast<std::size_t>(delivery));
  }

  NodeContext& context_;
  /// Indexed like the addresses, then by Delivery.
  std::vector<std::array<Route, 3>> routes_;
  RedundantSocket socket_;
  RedundantSocket deferred_socket_;
  RedundantSocket probe_socket_;  ///< It has networks only on a voter.
  SecureChannel channel_;
  NetworkMonitor network_monitor_;
  LinkMonitor link_monitor_{context_};
  FallbackHandler fallback_;

  std::deque<Route*> deferred_routes_;
  std::string send_buffer_;
  std::vector<DatagramCount> datagram_counts_;
  LocalTime next_warning_time_ = kDistantPast;
};

}  // namespace cuelock
