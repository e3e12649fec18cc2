#pragma once

#include <memory>
#include <vector>

#include "model/node.h"
#include "runtime/udp_socket.h"
#include "wire/secure_channel.h"

namespace cuelock {

/// Carries one node's messages as authenticated UDP datagrams.
class Transport {
 public:
  /// `addresses` is indexed by NodeId.
  Transport(NodeContext& context, const SecureChannel::Key& key,
            std::vector<sockaddr_in> addresses);

  /// Delivers the waiting messages, and sets `context.now` to a time before which no other arrived.
  void receive_messages(Node& node);
  /// Sends and clears the outbox.
  void send_messages();

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }

 private:
  struct Peer {
    /// The messages of the last flush that had any for this peer. They are sent again if the peer
    /// turns out to have restarted, which saves the protocol a timeout.
    std::vector<std::shared_ptr<const std::string>> messages;
    std::uint64_t flush_number = 0;
  };

  void handle_datagram(Node& node, std::string_view datagram, LocalTime arrival);
  void transmit_messages(std::span<const NodeId> destinations);

  NodeContext& context_;
  std::vector<sockaddr_in> addresses_;
  UdpSocket socket_;
  SecureChannel channel_;
  std::vector<Peer> peers_;
  std::uint64_t flush_number_ = 0;
  std::string send_buffer_;
  LocalTime next_warning_time_ = kDistantPast;
};

}  // namespace cuelock
