#include "daemon/messenger.h"

#include "daemon/message_types.h"
#include "maintenance/local_endpoint.h"
#include "system/clock.h"
#include "wire/message_bundle.h"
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
                     std::span<const HostAddresses> addresses, FallbackHandler fallback)
    : context_(context),
      socket_(addresses[context.rig.get_node_index(context.id)], kMaxDatagramBytes),
      deferred_socket_(get_deferred_addresses(addresses[context.rig.get_node_index(context.id)]),
                       kMaxDatagramBytes),
      probe_socket_(context.rig.get_role(context.id) == Role::kVoter
                        ? replace_port(addresses[context.rig.get_node_index(context.id)], 0)
                        : HostAddresses(),
                    kMaxDatagramBytes),
      channel_(key, context.rig, context.id, context.incarnation),
      network_monitor_(context),
      fallback_(std::move(fallback)) {
  for (const auto& name : list_message_types()) datagram_counts_.push_back({name});
  auto* probe_sender = &socket_;
  for (std::size_t network = 0; network < kMaxNetworkCount; ++network) {
    if (auto* socket = probe_socket_.find_socket(network)) {
      socket->enable_error_queue();
      probe_sender = &probe_socket_;
    }
  }
  for (const NodeId node : context.rig.list_nodes()) {
    routes_.push_back({{{node, &socket_}, {node, &socket_}, {node, probe_sender}}});
    set_addresses(node, addresses[context.rig.get_node_index(node)]);
  }
}

void Messenger::move_node(const HostAssignment& assignment, const HostAddresses& addresses) {
  channel_.set_host_generation(assignment.node, assignment.generation);
  set_addresses(assignment.node, addresses);
}

void Messenger::set_addresses(NodeId node, const HostAddresses& addresses) {
  for (auto& route : routes_.at(context_.rig.get_node_index(node))) route.addresses = addresses;
  get_route(node, Delivery::kDeferred).addresses = get_deferred_addresses(addresses);
  network_monitor_.set_network_count(node, addresses.size());
}

void Messenger::describe_traffic(ClusterStatus& status) const {
  status.datagram_counts = datagram_counts_;
  status.networks = network_monitor_.get_status();
  link_monitor_.describe_links(status);
}

void Messenger::receive_probe_error(Node& node, std::size_t network) {
  const auto refused = probe_socket_.find_socket(network)->take_refused_address();
  if (!refused) return;
  for (const auto voter : context_.rig.list_nodes(Role::kVoter)) {
    for (const auto& address : get_route(voter, Delivery::kProbe).addresses) {
      if (address.sin_addr.s_addr == refused->sin_addr.s_addr &&
          address.sin_port == refused->sin_port)
        node.observe_unreachable(voter);
    }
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
  const auto handler = [&](std::string_view datagram, LocalTime arrival, std::size_t network) {
    handle_datagram(node, datagram, arrival, delivery, network);
  };
  return socket.receive_datagrams(std::cref(handler), deadline);
}

void Messenger::handle_datagram(Node& node, std::string_view datagram, LocalTime arrival,
                                Delivery delivery, std::size_t network) {
  using enum SecureChannel::Disposition;
  const auto [disposition, sender, incarnation, bytes] = channel_.open_datagram(datagram);
  if (disposition != kUnauthenticated) network_monitor_.count_arrival(sender, network);
  if (disposition == kDuplicate) return;
  const auto message = disposition == kMessage ? decode_message(bytes) : std::nullopt;
  ++datagram_counts_[message ? message->index() : kOtherMessageType].received_count;
  switch (disposition) {
    case kMessage:
      if (!message) break;
      if (const auto* report = std::get_if<NetworkReport>(&*message)) {
        network_monitor_.receive_report(sender, *report);
      } else if (const auto* link_report = std::get_if<LinkReport>(&*message)) {
        link_monitor_.receive_report(sender, *link_report);
      } else if (const auto* bundle = std::get_if<MessageBundle>(&*message)) {
        for (const auto& part : expand_bundle(*bundle).value_or(std::vector<Message>()))
          node.receive_message({sender, incarnation, arrival, delivery}, part);
      } else {
        node.receive_message({sender, incarnation, arrival, delivery}, *message);
      }
      break;
    case kNeedsHandshake:
      ++datagram_counts_[kOtherMessageType].sent_count;
      socket_.send_batch(get_route(sender, Delivery::kUrgent).addresses,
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
      if ((fallback_ && fallback_(datagram, network)) || arrival < next_warning_time_) break;
      next_warning_time_ = arrival + kWarningInterval;
      context_.record_event("datagram_failed_authentication");
      break;
    case kConsumed:
    case kDuplicate:
      break;
  }
}

void Messenger::send_messages() {
  network_monitor_.poll();
  link_monitor_.poll();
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
  BundleCache bundles;
  for (auto* route : routes) {
    if (route->messages.size() > 1) route->messages = bundle_messages(route->messages, bundles);
    transmit_messages(*route);
  }
  context_.outbox.clear();
}

Messenger::MessageList Messenger::bundle_messages(const MessageList& messages, BundleCache& cache) {
  MessageList result;
  for (auto first = messages.begin(); first != messages.end();) {
    MessageList run{*first++};
    while (first != messages.end() && run.size() < kMaxBundleMessageCount &&
           can_bundle(run.back()->bytes) && can_bundle((*first)->bytes))
      run.push_back(*first++);
    auto& bundle = run.size() == 1 ? run.front() : cache[run];
    if (!bundle) {
      std::vector<std::string_view> parts;
      for (const auto& message : run) parts.emplace_back(message->bytes);
      const Message message(make_bundle(parts));
      bundle = std::make_shared<const EncodedMessage>(message.index(), encode_message(message));
    }
    result.push_back(bundle);
  }
  return result;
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
    route.socket->send_batch(route.addresses, send_buffer_);
    send_buffer_.clear();
  }
}

}  // namespace cuelock
