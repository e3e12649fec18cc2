#pragma once

#include "dmx/dmx_translator.h"
#include "dmx/source_selector.h"
#include "timeline/playback_forecast.h"

namespace cuelock {

/// This long after its reply, the layers have the effect of a change, whichever copy was first.
inline constexpr Duration kReconciliationDelay = 200ms;

/// The actions of one request.
struct DmxChange {
  ConsoleCommand command;
  /// Of the actions on clips. A voter that has lost a packet has other levels.
  std::uint64_t hash = 0;
  /// The fixtures whose clips it changes. If empty, it has only levels and gets no reply.
  std::vector<std::size_t> fixture_indexes;
  std::vector<Error> errors;
};

/// Turns the packets of one universe into requests.
///
/// Every voter submits each change of a clip, and the leader logs the first copy. After a gap in
/// its input, a voter cannot tell whether the others have done so. It then submits no change; the
/// leader compares those layers with the channels instead.
class UniverseTracker {
 public:
  /// `universe` and `names` must outlive it. The voter has listened since `start_time`.
  UniverseTracker(const DmxUniverse& universe, const NameIndex& names, LocalTime start_time);

  [[nodiscard]] DmxChange handle_packet(const DmxPacket& packet, LocalTime arrival, bool is_leader);
  /// Call it once for each change with `fixture_indexes`. After a failure, the next packet sends
  /// all levels.
  void finish_change(const std::vector<std::size_t>& fixture_indexes, bool has_failed,
                     LocalTime now);

  [[nodiscard]] bool is_reconciliation_due(LocalTime now) const;
  /// For the leader. `forecast` is from between `query_time` and `now`.
  [[nodiscard]] DmxChange reconcile_layers(const PlaybackForecast& forecast, LocalTime query_time,
                                           LocalTime now);

 private:
  struct TrackedFixture {
    FixtureState state;
    /// The clip or the pause has changed, unseen, between these times.
    LocalTime gap_start = kDistantPast;
    LocalTime gap_end = kDistantPast;
    /// Of its last gap or reply.
    LocalTime change_time = kDistantPast;
    std::int64_t pending_count = 0;

    [[nodiscard]] bool is_uncertain(LocalTime now) const;
    [[nodiscard]] bool is_reconciliation_due(LocalTime now) const;
  };

  void add_clip_change(std::size_t index, const FixtureState& previous, DmxTranslator& translator,
                       DmxChange& change);

  const DmxUniverse& universe_;
  const NameIndex& names_;
  SourceSelector selector_;
  /// Until then, a desk that outranks the selected one may not have been heard.
  LocalTime discovery_end_;
  /// The desk that `fixtures_` follow until then. Its changes are corrected afterwards.
  std::optional<std::uint64_t> discovered_source_;
  /// Parallel to DmxUniverse::fixtures.
  std::vector<TrackedFixture> fixtures_;
  /// Of the packet in `fixtures_`.
  std::optional<LocalTime> last_arrival_;
  bool needs_all_levels_ = true;
};

}  // namespace cuelock
