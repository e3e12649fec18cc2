#include "dmx/dmx_inputs.h"

#include <set>

#include "adapter/read_watch.h"
#include "dmx/dmx_translator.h"
#include "dmx/source_selector.h"
#include "model/broadcast_id.h"
#include "system/clock.h"
#include "timeline/playback_forecast.h"

namespace cuelock {
namespace {

/// For all senders, so that a main and a backup desk fire a change once.
constexpr auto kDmxConsole = "dmx";
constexpr Duration kSacnTimeout = 2500ms;
constexpr Duration kArtNetTimeout = 10s;
/// This long after its reply, the layers have the effect of a change, whichever copy was first.
constexpr Duration kReconciliationDelay = 200ms;
/// A voter that becomes the leader later than this after a gap leaves the layers as they are.
constexpr Duration kReconciliationTimeout = 2s;
/// 239.255.0.0. The universe is the rest of an sACN group.
constexpr std::uint32_t kSacnGroupBase = 0xefff'0000;

/// Every voter submits each change of a clip, with a hash of that change in the request id, and the
/// leader logs the first copy. After a gap in its input, a voter cannot tell whether the others
/// have done so. It then submits no change; the leader compares those layers with the channels
/// instead.
class UniverseReceiver {
 public:
  UniverseReceiver(AdapterContext& context, const DmxUniverse& universe)
      : context_(context),
        universe_(universe),
        selector_(universe.protocol == DmxProtocol::kSacn ? kSacnTimeout : kArtNetTimeout),
        states_(universe.fixtures.size()) {}

  void handle_packet(const DmxPacket& packet, LocalTime arrival) {
    const auto verdict = selector_.classify_packet(packet, arrival);
    if (verdict == SourceSelector::Verdict::kIgnored) return;
    const bool has_gap = verdict == SourceSelector::Verdict::kAfterGap;
    const auto& fixtures = universe_.fixtures;
    const auto previous = states_;
    DmxTranslator translator(context_.get_hub().get_names());
    for (std::size_t index = 0; index < fixtures.size(); ++index) {
      states_[index] = read_fixture(fixtures[index], packet.channels);
      if (!has_gap) {
        translator.add_clip_change(fixtures[index], previous[index], states_[index]);
      } else if (states_[index].clip_number != previous[index].clip_number ||
                 states_[index].is_paused != previous[index].is_paused) {
        if (arrival > gap_time_ + kReconciliationTimeout) uncertain_indexes_.clear();
        uncertain_indexes_.insert(index);
        gap_time_ = change_time_ = arrival;
      }
    }
    // A voter that has lost a packet has other levels, so they are not part of the request id.
    const auto prefix = format_id_prefix(translator);
    const bool sends_all_levels = std::exchange(needs_all_levels_, false);
    for (std::size_t index = 0; index < fixtures.size(); ++index) {
      if (sends_all_levels || states_[index].level != previous[index].level)
        translator.add_level(fixtures[index], states_[index].level);
    }
    submit_actions(translator, prefix, arrival);
  }

  void start_reconciliation() {
    const auto now = read_monotonic_clock();
    if (!context_.is_leader() || pending_count_ > 0 || now > gap_time_ + kReconciliationTimeout ||
        now < change_time_ + kReconciliationDelay)
      return;
    context_.get_hub().query_forecast([this, change_time = change_time_](const auto& update) {
      if (!update->forecast || pending_count_ > 0 || change_time != change_time_ ||
          gap_time_ == kDistantPast)
        return;
      gap_time_ = kDistantPast;
      reconcile_layers(update->forecast->compute_state());
    });
  }

 private:
  void reconcile_layers(const PlaybackState& playback) {
    const NameIndex& names = context_.get_hub().get_names();
    DmxTranslator translator(names);
    for (const std::size_t index : uncertain_indexes_) {
      const DmxFixture& fixture = universe_.fixtures[index];
      const auto surfaces = names.find_surfaces(fixture.surfaces);
      if (!surfaces || surfaces->empty()) continue;
      const Layer& layer =
          playback.layers.at((surfaces->get_first().value * kLayerCount) + fixture.layer);
      FixtureState shown{.is_paused = layer.paused};
      const auto number = states_[index].clip_number;
      if (!layer.empty()) {
        const bool is_same_clip = number != 0 && find_clip(number, names.get_rig()) == layer.asset;
        shown.clip_number = is_same_clip ? number : number + 1;
      }
      translator.add_clip_change(fixture, shown, states_[index]);
    }
    submit_actions(translator, format_id_prefix(translator), read_monotonic_clock());
  }

  [[nodiscard]] std::string format_id_prefix(const DmxTranslator& translator) const {
    const auto hash = hash_actions(translator.get_actions(), universe_.number);
    return format_broadcast_prefix(kDmxConsole, fmt::to_string(hash), context_.get_hub().get_node(),
                                   kSharedDmxIdPrefix);
  }

  void submit_actions(const DmxTranslator& translator, const std::string& id_prefix,
                      LocalTime arrival) {
    const auto result = context_.submit_command(
        translator.make_command(), {id_prefix, kDmxConsole, {arrival}}, {},
        [this](const std::string& /*request_id*/, const Reply& reply) {
          --pending_count_;
          change_time_ = read_monotonic_clock();
          needs_all_levels_ |= reply.status != ReplyStatus::kAcknowledged &&
                               reply.reason != RefusalReason::kBroadcastCopy;
        });
    // Levels alone get no reply, and they follow the other actions.
    const auto& actions = translator.get_actions();
    if (result && !actions.empty() && actions.front().type != ActionType::kLevel) ++pending_count_;
    if (const auto error = result ? translator.get_error() : result.error()) {
      context_.report_ignored_input("DMX", fmt::format("universe {}", universe_.number),
                                    error->message);
    }
  }

  AdapterContext& context_;
  const DmxUniverse& universe_;
  SourceSelector selector_;
  /// Parallel to DmxUniverse::fixtures.
  std::vector<FixtureState> states_;
  /// The fixtures whose clip or pause has changed across the gaps up to `gap_time_`.
  std::set<std::size_t> uncertain_indexes_;
  LocalTime gap_time_ = kDistantPast;
  /// Of the last gap or reply.
  LocalTime change_time_ = kDistantPast;
  /// The requests without a reply.
  std::int64_t pending_count_ = 0;
  /// At the start, and after the failure of a request that may have had levels.
  bool needs_all_levels_ = true;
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
