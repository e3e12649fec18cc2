#include "daemon/messenger.h"

#include "daemon/message_types.h"
#include "maintenance/local_endpoint.h"
#include "system/clock.h"
#include "wire/message_codec.h"

namespace cuelock {
namespace {

/// Under a continuous stream of datagrams the node is still polled this often.
constexpr Duration kMaxReceiveDuration = 300us;
/// Padding a message this long to a full datagram costs less than ending its batch.
constexpr std::size_t kMinPaddedBytes = 512;
constexpr int kDeferredRoutesPerCall = 8;
/// An older message was meant for an earlier process. Its state would mislead the new one.
constexpr Duration kMaxResendAge = 100ms;
constexpr Duration kWarningInterval = 10s;

}  // namespace

Messenger::Messenger(NodeContext& context, const SecureChannel::Key& key,
                     std::span<const sockaddr_in> addresses, FallbackHandler fallback)
    : context_(context),
      socket_(addresses[context.rig.get_node_index(context.id)], kMaxDatagramBytes),
      deferred_socket_(get_deferred_address(addresses[context.rig.get_node_index(context.id)]),
                       kMaxDatagramBytes),
      channel_(key, context.rig, context.id, context.incarnation),
      fallback_(std::move(fallback)) {
  for (const auto& name : list_message_types()) datagram_counts_.push_back({name});
  if (context.rig.get_role(context.id) == Role::kVoter) {
    auto address = addresses[context.rig.get_node_index(context.id)];
    address.sin_port = 0;
    probe_socket_.emplace(address, kMaxDatagramBytes).enable_error_queue();
  }
  for (const NodeId destination : context.rig.list_nodes()) {
    const auto& address = addresses[routes_.size()];
    routes_.push_back({{{destination, address, &socket_},
                        {destination, get_deferred_address(address), &socket_},
                        {destination, address, probe_socket_ ? &*probe_socket_ : &socket_}}});
  }
}

void Messenger::move_node(const HostAssignment& assignment, const sockaddr_in& address) {
  channel_.set_host_generation(assignment.node, assignment.generation);
  set_address(assignment.node, address);
}

void Messenger::set_address(NodeId node, const sockaddr_in& address) {
  for (auto& route : routes_.at(context_.rig.get_node_index(node))) route.address = address;
  get_route(node, Delivery::kDeferred).address = get_deferred_address(address);
}

void Messenger::receive_probe_error(Node& node) {
  const auto refused = probe_socket_ ? probe_socket_->take_refused_address() : std::nullopt;
  if (!refused) return;
  for (const auto voter : context_.rig.list_nodes(Role::kVoter)) {
    const auto& address = get_route(voter, Delivery::kProbe).address;
    if (address.sin_addr.s_addr == refused->sin_addr.s_addr &&
        address.sin_port == refused->sin_port)
      node.observe_unreachable(voter);
  }
}

void Messenger::receive_messages(Node& node) {
  const auto deadline = read_monotonic_clock() + kMaxReceiveDuration;
  for (bool more = true; more;) {
    context_.now = std::min(read_monotonic_clock(), deadline);
    more = receive_datagrams(node, Delivery::kDeferred, deadline);
    more = receive_datagrams(node, Delivery::kUrgent, deadline) || more;
  }
}

bool Messenger::receive_datagrams(Node& node, Delivery delivery, LocalTime deadline) {
  auto& socket = delivery == Delivery::kUrgent ? socket_ : deferred_socket_;
  const auto handler = [&](std::string_view datagram, LocalTime arrival) {
    handle_datagram(node, datagram, arrival, delivery);
  };
  return socket.receive_datagrams(std::cref(handler)) && socket.get_last_arrival() < deadline;
}

void Messenger::handle_datagram(Node& node, std::string_view datagram, LocalTime arrival,
                                Delivery delivery) {
  using enum SecureChannel::Disposition;
  const auto [disposition, sender, incarnation, bytes] = channel_.open_datagram(datagram);
  const auto message = disposition == kMessage ? decode_message(bytes) : std::nullopt;
  ++datagram_counts_[message ? message->index() : kOtherMessageType].received_count;
  switch (disposition) {
    case kMessage:
      if (message) node.receive_message({sender, incarnation, arrival, delivery}, *message);
      break;
    case kNeedsHandshake:
      ++datagram_counts_[kOtherMessageType].sent_count;
      socket_.send_batch(get_route(sender, Delivery::kUrgent).address,
                         channel_.seal_handshake(sender, incarnation));
      break;
    case kPeerRestarted:
      // Only once: two processes at one address would otherwise exchange handshakes without end.
      for (auto& route : routes_[context_.rig.get_node_index(sender)]) {
        if (arrival - route.flush_time < kMaxResendAge || route.is_queued) transmit_messages(route);
        route.messages.clear();
      }
      break;
    case kUnauthenticated:
      if ((fallback_ && fallback_(datagram)) || arrival < next_warning_time_) break;
      next_warning_time_ = arrival + kWarningInterval;
      context_.record_event("datagram_failed_authentication");
      break;
    case kConsumed:
      break;
  }
}

void Messenger::send_messages() {
  if (context_.outbox.empty()) return;
  std::vector<Route*> routes;
  const Message* previous = nullptr;
  std::shared_ptr<const EncodedMessage> encoded;
  for (const auto& [destination, message, delivery] : context_.outbox) {
    if (std::exchange(previous, message.get()) != message.get()) {
      encoded = std::make_shared<const EncodedMessage>(message->index(), encode_message(*message));
    }
    auto& route = get_route(destination, delivery);
    if (!std::exchange(route.is_queued, true)) {
      route.messages.clear();
      route.flush_time = context_.now;
      delivery == Delivery::kDeferred ? deferred_routes_.push_back(&route)
                                      : routes.push_back(&route);
    }
    route.messages.push_back(encoded);
  }
  // Each batch is sent as soon as it is sealed, so its receiver works while the next is prepared.
  for (auto* route : routes) transmit_messages(*route);
  context_.outbox.clear();
}

bool Messenger::send_deferred() {
  for (int count = 0; count < kDeferredRoutesPerCall && !deferred_routes_.empty(); ++count) {
    transmit_messages(*deferred_routes_.front());
    deferred_routes_.pop_front();
  }
  return !deferred_routes_.empty();
}

void Messenger::transmit_messages(Route& route) {
  route.is_queued = false;
  for (const auto& message : route.messages) {
    const bool continues_batch =
        &message != &route.messages.back() && message->bytes.size() >= kMinPaddedBytes;
    const auto offset = std::ssize(send_buffer_);
    channel_.seal_message(route.destination, message->bytes, continues_batch, send_buffer_);
    // Every datagram but the last of a batch has the full size.
    datagram_counts_[message->type_index].sent_count +=
        1 + ((std::ssize(send_buffer_) - offset - 1) / std::int64_t{kMaxDatagramBytes});
    if (continues_batch) continue;
    route.socket->send_batch(route.address, send_buffer_);
    send_buffer_.clear();
  }
}

}  // namespace cuelock
