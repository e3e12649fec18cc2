#include "adapter/adapter_context.h"

#include "adapter/read_watch.h"
#include "adapter/stream_reader.h"
#include "api/reply_json.h"
#include "system/address.h"
#include "system/clock.h"
#include "system/network_interfaces.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxDatagramBytes = 65'536;
/// Other sockets are served after this many.
constexpr int kMaxDatagramsPerEvent = 32;
/// A stall that is too short for StallDetector shows only in the age of a port's first datagram.
constexpr Duration kMinBacklogAge = 5ms;
/// The work of a datagram grows with its size, so each counts as at least kMinDatagramBytes.
constexpr std::size_t kMaxShortBacklogBytes = 64UL << 10;
constexpr std::size_t kMinDatagramBytes = 64;
/// The backlog of a detected stall is read for this long, so that the hub can sort all of it.
constexpr Duration kMaxBacklogReadTime = 50ms;
/// An interface may get its address after the start, and loses its groups if it is created again.
constexpr Duration kGroupJoinInterval = 1s;

Ipv4Address resolve_host(const std::string& host_name) {
  const auto address = resolve_address(host_name, 0);
  if (!address) throw std::runtime_error(address.error().message);
  return Ipv4Address(ntohl(address->sin_addr.s_addr));
}

/// Other programs, and other voters on this host, may need the broadcasts to such a port too.
bool is_broadcast_port(const ControlConfig& config, std::uint16_t port) {
  return std::ranges::any_of(config.list_endpoints(), [&](const InputEndpoint& endpoint) {
    return endpoint.port == port && endpoint.broadcast_address;
  });
}

Command make_command(std::vector<TransportOperation> operations) {
  if (operations.size() == 1 && operations.front().verb == TransportVerb::kActions)
    return Cue{std::move(operations.front().actions)};
  return TransportCommand{std::move(operations)};
}

std::string describe_command(const ConsoleCommand& command) {
  if (command.muted) return *command.muted ? "mute" : "restore";
  const auto& first = command.operations.front();
  return fmt::format("{}{}{}", get_verb_name(first.verb), first.cue_number.empty() ? "" : " ",
                     first.cue_number);
}

bool is_level(const Action& action) {
  return action.type == ActionType::kLevel;
}

}  // namespace

struct AdapterContext::DatagramPort {
  DatagramPort(AdapterContext& context, SocketAddress address, int interface_index)
      : socket(SOCK_DGRAM, address, interface_index),
        watch(context.hub_, socket.get_descriptor(),
              [&context, this] { context.receive_datagrams(*this); }) {}

  Socket socket;
  std::size_t address_index = 0;
  bool is_shared = false;
  /// Its backlog has exceeded kMaxShortBacklogBytes, and it has not been empty since.
  bool is_flooded = false;
  std::vector<DatagramHandler> handlers;
  ReadWatch watch;
};

struct AdapterContext::MidiPort {
  MidiPort(ControlHub& hub, const std::filesystem::path& path)
      : reader(hub, path, StreamReader::Content::kCommands,
               [this](StreamReader& stream, bool) { return make_consumer(stream); }) {}

  StreamReader::Consumer make_consumer(StreamReader& stream) {
    return [this, &stream, parser = MidiParser()](std::string_view bytes, Arrival arrival) mutable {
      const auto deliver_messages = [&](std::vector<MidiMessage> batch) {
        stream.run_on_control_thread([this, arrival, batch = std::move(batch)] {
          for (const auto& message : batch) {
            for (const auto& handler : handlers) handler(message, arrival);
          }
        });
      };
      auto messages = parser.parse_bytes(bytes);
      // A backlog is one batch, so that its later messages can override the earlier ones.
      if (arrival.uncertainty > Duration()) {
        deliver_messages(std::move(messages));
      } else {
        for (auto& message : messages) deliver_messages({std::move(message)});
      }
      return Result<>();
    };
  }

  std::vector<MidiHandler> handlers;
  StreamReader reader;
};

AdapterContext::AdapterContext(ControlHub& hub, const ControlConfig& config,
                               const std::vector<std::string>& host_names)
    : hub_(hub), config_(config), receive_buffer_(kMaxDatagramBytes) {
  std::ranges::transform(host_names, std::back_inserter(addresses_), resolve_host);
  std::ranges::copy(config.floating_addresses, std::back_inserter(addresses_));
  hub.set_show_handler([this](LocalTime load_time) { ignored_gos_.observe_show(load_time); });
}

AdapterContext::~AdapterContext() = default;

std::vector<const Socket*> AdapterContext::listen_for_datagrams(
    const InputEndpoint& endpoint, const DatagramHandler& handler,
    std::vector<Ipv4Address> shared_addresses) {
  std::vector<const Socket*> sockets;
  const auto add_handler = [&](Ipv4Address host, int interface_index = 0) -> Socket& {
    const SocketAddress address{host, endpoint.port};
    auto& port = datagram_ports_[{address, interface_index}];
    if (!port) port = std::make_unique<DatagramPort>(*this, address, interface_index);
    port->handlers.push_back(handler);
    port->address_index = sockets.size();
    return port->socket;
  };
  // A socket that is bound to the host's address receives no broadcast.
  if (const auto broadcast = endpoint.broadcast_address;
      broadcast && std::ranges::count(addresses_, *broadcast) == 0)
    add_handler(*broadcast);
  for (const Ipv4Address address : addresses_) {
    // Linux gives a unicast datagram to one socket: the most specific one and, among equals, the
    // newest. Naming the interface outranks another program that binds the same address.
    if (const int index = find_interface_index(address.value); index != 0)
      add_handler(address, index);
    Socket& socket = add_handler(address);
    if (!is_broadcast_port(config_, endpoint.port)) socket.reserve_port();
    sockets.push_back(&socket);
  }
  if (!endpoint.is_on_all_voters) return sockets;
  for (const Ipv4Address address : config_.broadcast_addresses) {
    if (std::ranges::count(shared_addresses, address) == 0) shared_addresses.push_back(address);
  }
  for (const Ipv4Address address : shared_addresses) {
    Socket& socket = add_handler(address);
    datagram_ports_.at({{address, endpoint.port}, 0})->is_shared = true;
    sockets.push_back(&socket);
    if (is_multicast_address(address)) {
      repeat_control_task(hub_, kGroupJoinInterval,
                          [this, &socket, address] { join_group(socket, address); });
    }
  }
  return sockets;
}

void AdapterContext::join_group(Socket& socket, Ipv4Address group) {
  for (const Ipv4Address address : addresses_) {
    // ENODEV means that the host does not have `address` at present.
    if (const int error = socket.join_group(group, address); error != 0 && error != ENODEV) {
      input_log_.write_warning(fmt::format("cannot join the multicast group {} on {}: {}",
                                           format_ipv4_address(group), format_ipv4_address(address),
                                           std::generic_category().message(error)));
    }
  }
}

void AdapterContext::listen_for_midi(const std::filesystem::path& path, MidiHandler handler) {
  auto& port = midi_ports_[path];
  if (!port) port = std::make_unique<MidiPort>(hub_, path);
  port->handlers.push_back(std::move(handler));
}

void AdapterContext::receive_datagrams(DatagramPort& port) {
  const auto start_time = read_monotonic_clock();
  bool is_short_backlog = false;
  std::size_t byte_count = 0;
  for (int count = 1;; ++count) {
    auto datagram = port.socket.receive_bytes(receive_buffer_);
    if (!datagram) port.is_flooded = false;
    if (!datagram || datagram->bytes.empty()) return;
    if (count == 1)
      is_short_backlog = datagram->arrival < start_time - kMinBacklogAge && !port.is_flooded;
    byte_count += std::max(datagram->bytes.size(), kMinDatagramBytes);
    datagram->address_index = port.address_index;
    datagram->is_shared = port.is_shared;
    datagram->has_earlier_input = count > 1;
    if (const auto console = admit_sender(datagram->sender.host)) {
      for (const auto& handler : port.handlers) handler(*datagram, *console);
    }
    if (count < kMaxDatagramsPerEvent) continue;
    if (datagram->arrival >= start_time) return;
    if (is_short_backlog && byte_count < kMaxShortBacklogBytes) continue;
    port.is_flooded |= is_short_backlog;
    if (hub_.get_stream_arrival(datagram->arrival).uncertainty == Duration() ||
        read_monotonic_clock() - start_time > kMaxBacklogReadTime)
      return;
  }
}

std::optional<std::string> AdapterContext::admit_sender(Ipv4Address address) {
  auto console = config_.find_console(address);
  if (!console) {
    sender_log_.write_warning(
        fmt::format("dropped input from {}, which is not in control.allowed_sources",
                    format_ipv4_address(address)));
  }
  return console;
}

void AdapterContext::report_ignored_input(std::string_view protocol, std::string_view console,
                                          std::string_view reason) {
  input_log_.write_warning(fmt::format("ignored {} from {}: {}", protocol, console, reason));
}

Arrival AdapterContext::get_level_arrival(const CommandOrigin& origin) const {
  // No part of a MIDI backlog has a time, and a value from its start must not replace a newer one.
  const auto& arrival = origin.arrival;
  if (origin.protocol != "msc" || arrival.uncertainty == Duration() ||
      arrival.is_expired(read_monotonic_clock()))
    return arrival;
  const bool follows_request = last_request_arrival_.stream_id == arrival.stream_id;
  return {std::max(arrival.get_earliest(),
                   follows_request ? last_request_arrival_.latest : kDistantPast)};
}

Result<> AdapterContext::submit_command(ConsoleCommand command, const CommandOrigin& origin,
                                        std::optional<LocalTime> due_time,
                                        ResultHandler on_result) {
  if (command == ConsoleCommand()) return {};
  const Rig& rig = hub_.get_names().get_rig();
  Request request{.request_id = hub_.generate_request_id(origin.protocol),
                  .console = origin.console};
  auto on_reply = [this, on_result = std::move(on_result), request_id = request.request_id,
                   console = origin.console,
                   description = describe_command(command)](const Reply& reply) {
    if (reply.status != ReplyStatus::kAcknowledged &&
        reply.reason != RefusalReason::kBroadcastCopy) {
      failure_log_.write_warning(fmt::format(
          "{} from {} was not acknowledged: {} request_id={}", description, console,
          reply.status == ReplyStatus::kRefused ? get_reason_code(reply.reason) : "unconfirmed",
          request_id));
    }
    if (on_result) on_result(request_id, reply);
  };
  if (command.muted) {
    hub_.submit_sink_command(*command.muted ? SinkVerb::kMute : SinkVerb::kRestore, {},
                             origin.arrival, std::move(on_reply));
    return {};
  }

  request.command = make_command(std::move(command.operations));
  request.group_references = std::move(command.group_references);
  if (due_time) {
    const auto offset = clock_offset_.load(std::memory_order_relaxed);
    if (offset == Duration::min()) return make_error("this voter does not have the show time yet");
    request.at_frame =
        rig.frame_rate.get_frame_at(ShowTime(due_time->time_since_epoch() + offset)) + 1;
  }
  if (auto result = validate_request(request, rig); !result) return result;
  request.asset_name_hashes = hub_.get_names().hash_played_names(request.command);
  const auto* cue = std::get_if<Cue>(&request.command);
  if (cue != nullptr && !due_time && std::ranges::all_of(cue->actions, is_level)) {
    hub_.submit_levels(cue->actions, request.group_references, get_level_arrival(origin),
                       origin.arrival.latest);
  } else {
    last_request_arrival_ = origin.arrival;
    ignored_gos_.observe_command();
    hub_.submit_request(request, origin.arrival, std::move(on_reply));
  }
  return {};
}

}  // namespace cuelock
