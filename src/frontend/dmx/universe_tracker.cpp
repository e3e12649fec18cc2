#include "dmx/universe_tracker.h"

namespace cuelock {
namespace {

constexpr Duration kSacnTimeout = 2500ms;
constexpr Duration kArtNetTimeout = 10s;
/// Both protocols recommend that a desk repeats unchanged channels every 800 to 1000 ms.
constexpr Duration kDiscoveryTime = 1100ms;
/// A voter that becomes the leader later than this after a gap leaves the layers as they are.
constexpr Duration kReconciliationTimeout = 2s;

}  // namespace

bool UniverseTracker::TrackedFixture::is_uncertain(LocalTime now) const {
  return now <= gap_end + kReconciliationTimeout;
}

bool UniverseTracker::TrackedFixture::is_reconciliation_due(LocalTime now) const {
  return is_uncertain(now) && pending_count == 0 && now >= change_time + kReconciliationDelay;
}

UniverseTracker::UniverseTracker(const DmxUniverse& universe, const NameIndex& names,
                                 LocalTime start_time)
    : universe_(universe),
      names_(names),
      selector_(universe.protocol == DmxProtocol::kSacn ? kSacnTimeout : kArtNetTimeout),
      discovery_end_(start_time + kDiscoveryTime),
      fixtures_(universe.fixtures.size()) {}

DmxChange UniverseTracker::handle_packet(const DmxPacket& packet, LocalTime arrival,
                                         bool is_leader) {
  const auto verdict = selector_.classify_packet(packet, arrival);
  if (verdict == SourceSelector::Verdict::kIgnored) return {};
  const bool is_discovering = arrival < discovery_end_;
  if (is_discovering && std::exchange(discovered_source_, packet.source_id) != packet.source_id) {
    std::ranges::fill(fixtures_, TrackedFixture());
    last_arrival_ = kDistantPast;
  }
  const auto previous_arrival = std::exchange(last_arrival_, arrival).value_or(arrival);
  // Without sequence numbers no loss shows, so only one voter may act on its own packets.
  const bool has_gap = verdict == SourceSelector::Verdict::kAfterGap || is_discovering ||
                       (!packet.sequence && !is_leader);
  const bool sends_all_levels = std::exchange(needs_all_levels_, is_discovering);
  DmxChange change;
  DmxTranslator translator(names_);
  std::vector<std::size_t> level_indexes;
  for (std::size_t index = 0; index < fixtures_.size(); ++index) {
    auto& fixture = fixtures_[index];
    const auto previous =
        std::exchange(fixture.state, read_fixture(universe_.fixtures[index], packet.channels));
    if (sends_all_levels || fixture.state.level != previous.level) level_indexes.push_back(index);
    if (!has_gap) {
      add_clip_change(index, previous, translator, change);
      if (fixture.state.clip_number != previous.clip_number) fixture.gap_end = kDistantPast;
    } else if (fixture.state.clip_number != previous.clip_number ||
               fixture.state.is_paused != previous.is_paused) {
      if (fixture.state.clip_number != previous.clip_number) fixture.gap_start = previous_arrival;
      fixture.gap_end = fixture.change_time = std::max(arrival, discovery_end_);
    }
  }
  if (is_discovering) return {};
  change.hash = hash_actions(translator.get_actions(), universe_.number);
  for (const auto index : level_indexes)
    translator.add_level(universe_.fixtures[index], fixtures_[index].state.level);
  change.command = translator.make_command();
  if (const auto& error = translator.get_error()) change.errors.push_back(*error);
  return change;
}

void UniverseTracker::add_clip_change(std::size_t index, const FixtureState& previous,
                                      DmxTranslator& translator, DmxChange& change) {
  const auto action_count = translator.get_actions().size();
  translator.add_clip_change(universe_.fixtures[index], previous, fixtures_[index].state);
  if (translator.get_actions().size() == action_count) return;
  change.fixture_indexes.push_back(index);
  ++fixtures_[index].pending_count;
}

void UniverseTracker::finish_change(const std::vector<std::size_t>& fixture_indexes,
                                    bool has_failed, LocalTime now) {
  for (const auto index : fixture_indexes) {
    --fixtures_[index].pending_count;
    fixtures_[index].change_time = now;
  }
  needs_all_levels_ |= has_failed;
}

bool UniverseTracker::is_reconciliation_due(LocalTime now) const {
  return std::ranges::any_of(
      fixtures_, [&](const TrackedFixture& fixture) { return fixture.is_reconciliation_due(now); });
}

DmxChange UniverseTracker::reconcile_layers(const PlaybackForecast& forecast, LocalTime query_time,
                                            LocalTime now) {
  const auto playback = forecast.compute_state();
  const Rig& rig = names_.get_rig();
  const auto& stop_frame = forecast.stop_frame;
  // At the latest. The clock of the stop's voter can be a frame behind.
  const auto stop_time = now - ((forecast.frame - stop_frame - 2) * rig.frame_rate.get_period());
  DmxChange change;
  DmxTranslator translator(names_);
  for (std::size_t index = 0; index < fixtures_.size(); ++index) {
    auto& tracked = fixtures_[index];
    if (!tracked.is_reconciliation_due(query_time)) continue;
    tracked.gap_end = kDistantPast;
    const DmxFixture& fixture = universe_.fixtures[index];
    const auto surfaces = names_.find_surfaces(fixture.surfaces);
    if (!surfaces || surfaces->empty()) continue;
    const Layer& layer =
        playback.layers.at((surfaces->get_first().value * kLayerCount) + fixture.layer);
    FixtureState shown{.is_paused = layer.paused};
    const auto number = tracked.state.clip_number;
    if (!layer.empty()) {
      const bool is_same_clip = number != 0 && find_clip(number, rig) == layer.asset;
      shown.clip_number = is_same_clip ? number : number + 1;
    }
    // A clip that has started since the stop shows that the unseen change is later too.
    const bool may_undo_stop = stop_frame > ShowFrame() && stop_time >= tracked.gap_start &&
                               (layer.empty() || layer.anchor_frame <= stop_frame);
    if (may_undo_stop && number != 0 && number != shown.clip_number) {
      change.errors.push_back(
          {fmt::format("clip {} is not started on layer {} of {}: the desk may have selected "
                       "it before a Stop, a "
                       "panic or the start of the performance",
                       number, fixture.layer, fixture.surfaces)});
    } else {
      add_clip_change(index, shown, translator, change);
    }
  }
  change.hash = hash_actions(translator.get_actions(), universe_.number);
  change.command = translator.make_command();
  if (const auto& error = translator.get_error()) change.errors.push_back(*error);
  return change;
}

}  // namespace cuelock
