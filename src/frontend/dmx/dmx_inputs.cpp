#include "dmx/dmx_inputs.h"

#include "adapter/read_watch.h"
#include "dmx/universe_tracker.h"
#include "model/broadcast_id.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// For all senders, so that a main and a backup desk fire a change once.
constexpr auto kDmxConsole = "dmx";
/// 239.255.0.0. The universe is the rest of an sACN group.
constexpr std::uint32_t kSacnGroupBase = 0xefff'0000;

/// Connects a UniverseTracker to the hub.
class UniverseReceiver {
 public:
  UniverseReceiver(AdapterContext& context, const DmxUniverse& universe)
      : context_(context),
        universe_number_(universe.number),
        tracker_(universe, context.get_hub().get_names(), read_monotonic_clock()) {}

  void handle_packet(const DmxPacket& packet, LocalTime arrival) {
    submit_change(tracker_.handle_packet(packet, arrival, context_.is_leader()), arrival);
  }

  void start_reconciliation() {
    const auto now = read_monotonic_clock();
    if (!context_.is_leader() || !tracker_.is_reconciliation_due(now)) return;
    context_.get_hub().query_forecast([this, now](const auto& update) {
      // With this arrival, the leader refuses the request if it logs a panic after the forecast.
      if (update->forecast)
        submit_change(tracker_.reconcile_layers(*update->forecast, now, read_monotonic_clock()),
                      now - kReconciliationDelay);
    });
  }

 private:
  void submit_change(DmxChange change, LocalTime arrival) {
    const auto id_prefix =
        format_broadcast_prefix(kDmxConsole, fmt::to_string(change.hash),
                                context_.get_hub().get_node(), kSharedDmxIdPrefix);
    const auto result = context_.submit_command(
        std::move(change.command), {id_prefix, kDmxConsole, {arrival}}, {},
        [this, indexes = change.fixture_indexes](const std::string& /*request_id*/,
                                                 const Reply& reply) {
          const bool has_failed = reply.status != ReplyStatus::kAcknowledged &&
                                  reply.reason != RefusalReason::kBroadcastCopy;
          tracker_.finish_change(indexes, has_failed, read_monotonic_clock());
        });
    if (!result) {
      tracker_.finish_change(change.fixture_indexes, true, read_monotonic_clock());
      change.errors.push_back(result.error());
    }
    for (const auto& error : change.errors) {
      context_.report_ignored_input("DMX", fmt::format("universe {}", universe_number_),
                                    error.message);
    }
  }

  AdapterContext& context_;
  std::uint16_t universe_number_;
  UniverseTracker tracker_;
};

void open_protocol(AdapterContext& context, DmxProtocol protocol) {
  const auto receivers = std::make_shared<std::map<std::uint16_t, UniverseReceiver>>();
  InputEndpoint endpoint{.is_on_all_voters = true};
  std::vector<Ipv4Address> groups;
  for (const DmxUniverse& universe : context.get_config().dmx_universes) {
    if (universe.protocol != protocol) continue;
    receivers->try_emplace(universe.number, context, universe);
    endpoint.port = universe.get_port();
    if (protocol == DmxProtocol::kSacn) groups.emplace_back(kSacnGroupBase | universe.number);
  }
  if (receivers->empty()) return;
  const auto decode_packet = protocol == DmxProtocol::kSacn ? decode_sacn : decode_artnet_dmx;
  const auto handle_datagram = [=](const ReceivedBytes& datagram, const std::string& console) {
    auto packet = decode_packet(datagram.bytes);
    const auto receiver = packet ? receivers->find(packet->universe) : receivers->end();
    if (!packet || receiver == receivers->end()) return;
    if (protocol == DmxProtocol::kArtNet) packet->source_id = hash_bytes(console);
    receiver->second.handle_packet(*packet, datagram.arrival);
  };
  context.listen_for_datagrams(endpoint, handle_datagram, groups);
  repeat_control_task(context.get_hub(), kReconciliationDelay / 2, [receivers] {
    for (auto& [number, receiver] : *receivers) receiver.start_reconciliation();
  });
}

}  // namespace

void open_dmx_inputs(AdapterContext& context) {
  open_protocol(context, DmxProtocol::kArtNet);
  open_protocol(context, DmxProtocol::kSacn);
}

}  // namespace cuelock
