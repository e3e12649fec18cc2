#include "daemon/transport.h"

#include "system/clock.h"
#include "wire/message_codec.h"

namespace cuelock {
namespace {

/// Under a continuous stream of datagrams the node is still polled this often.
constexpr Duration kMaxReceiveDuration = 300us;
/// Padding a message this long to a full datagram costs less than ending its train.
constexpr std::size_t kMinPaddedBytes = 512;
constexpr Duration kWarningInterval = 10s;

}  // namespace

Transport::Transport(NodeContext& context, const SecureChannel::Key& key,
                     std::vector<sockaddr_in> addresses)
    : context_(context),
      addresses_(std::move(addresses)),
      socket_(addresses_.at(context.id.value), kMaxDatagramBytes),
      channel_(key, context.rig, context.id, context.incarnation),
      peers_(addresses_.size()) {}

void Transport::receive_messages(Node& node) {
  const UdpSocket::DatagramHandler handler = [&](std::string_view datagram, LocalTime arrival) {
    context_.now = std::max(context_.now, arrival);
    handle_datagram(node, datagram, arrival);
  };
  const auto deadline = read_monotonic_clock() + kMaxReceiveDuration;
  for (bool more = true; more;) {
    context_.now = read_monotonic_clock();
    more = socket_.receive_batch(handler).value_or(deadline) < deadline;
  }
}

void Transport::handle_datagram(Node& node, std::string_view datagram, LocalTime arrival) {
  using enum SecureChannel::Disposition;
  const auto [disposition, sender, incarnation, bytes] = channel_.open_datagram(datagram);
  switch (disposition) {
    case kMessage:
      if (const auto message = decode_message(bytes))
        node.receive_message({sender, incarnation, arrival}, *message);
      break;
    case kNeedsGreeting:
      socket_.send_train(addresses_[sender.value], channel_.seal_greeting(sender, incarnation));
      break;
    case kGreeted:
      transmit_messages(std::array{sender});
      break;
    case kUnauthenticated:
      if (arrival < next_warning_time_) break;
      next_warning_time_ = arrival + kWarningInterval;
      context_.record_event("datagram_failed_authentication");
      break;
    case kConsumed:
      break;
  }
}

void Transport::send_messages() {
  if (context_.outbox.empty()) return;
  ++flush_number_;
  std::vector<NodeId> destinations;
  const Message* previous = nullptr;
  std::shared_ptr<const std::string> encoded;
  for (const auto& [destination, message] : context_.outbox) {
    if (std::exchange(previous, message.get()) != message.get()) {
      encoded = std::make_shared<const std::string>(encode_message(*message));
    }
    auto& peer = peers_.at(destination.value);
    if (std::exchange(peer.flush_number, flush_number_) != flush_number_) {
      peer.messages.clear();
      destinations.push_back(destination);
    }
    peer.messages.push_back(encoded);
  }
  transmit_messages(destinations);
  context_.outbox.clear();
}

void Transport::transmit_messages(std::span<const NodeId> destinations) {
  // Each destination is sent as soon as it is sealed, so that it works while the next is prepared.
  for (const auto destination : destinations) {
    const auto& messages = peers_[destination.value].messages;
    for (const auto& message : messages) {
      const bool continues_train =
          &message != &messages.back() && message->size() >= kMinPaddedBytes;
      channel_.seal_message(destination, *message, continues_train, send_buffer_);
      if (continues_train) continue;
      socket_.send_train(addresses_[destination.value], send_buffer_);
      send_buffer_.clear();
    }
  }
}

}  // namespace cuelock
