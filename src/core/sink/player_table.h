#pragma once

#include <vector>

#include "base/round_trip_estimator.h"
#include "model/node.h"

namespace cuelock {

/// What the sink knows of each running player process.
class PlayerTable {
 public:
  struct Process {
    NodeId player;
    Incarnation incarnation;
    LocalTime message_time = kDistantPast;
    LocalTime usable_record_time = kDistantPast;
    /// The frame of its last record.
    ShowFrame record_frame;
    LogPosition held;
    LogPosition release;
    /// Without queueing, as the player's clock probes measure it.
    Duration base_round_trip{};
    RoundTripEstimator round_trip;
    LocalTime sample_time = kDistantPast;
  };

  explicit PlayerTable(NodeContext& context);

  /// A player is ready while it sends records that are `usable`: on time, with a valid epoch.
  void observe_record(const Origin& origin, bool usable);
  /// Returns whether the player is ready.
  bool observe_report(const Origin& origin, const PlayerReport& report,
                      std::optional<Duration> round_trip = std::nullopt);

  /// The highest index up to `limit` that a ready player of `surface` holds in `limit`'s term.
  [[nodiscard]] LogIndex get_held_index(SurfaceId surface, LogPosition limit) const;
  /// The highest position that a ready player of `surface` holds.
  [[nodiscard]] LogPosition get_held_position(SurfaceId surface) const;
  [[nodiscard]] SurfaceSet find_unready_surfaces() const;
  /// Those whose ready players all have a release that `log` has replaced. They hold nothing more
  /// until they see a higher release.
  [[nodiscard]] SurfaceSet find_diverged_surfaces(const Log& log) const;
  /// The players with a recent message, ready or not.
  [[nodiscard]] std::vector<NodeId> list_connected_players() const;
  /// The highest release in `log` that a ready player of `surface` has adopted.
  [[nodiscard]] LogIndex get_adopted_index(SurfaceId surface, const Log& log) const;
  /// The process of `player` that has sent the last message. Null if that is not recent.
  [[nodiscard]] const Process* find_process(NodeId player) const;
  /// The running process of `surface` that is ready and holds the most, if there is one.
  [[nodiscard]] const Process* find_leading_process(SurfaceId surface) const;
  [[nodiscard]] bool is_ready(const Process& process) const;
  /// Until this time reports are still arriving, so a missing one may be queued rather than lost.
  [[nodiscard]] LocalTime get_idle_time() const {
    return last_arrival_ + (context_.round_trip / 8);
  }
  /// The median of `base_round_trip` over the ready players.
  [[nodiscard]] Duration find_typical_round_trip() const;

 private:
  /// Room for a restarted or mistakenly duplicated process beside each slot's own.
  using SurfaceProcesses = std::array<Process, 2 * kSlotCount>;

  Process& touch_process(const Origin& origin);
  [[nodiscard]] bool is_connected(const Process& process) const;

  NodeContext& context_;
  Duration timeout_;
  LocalTime last_arrival_ = kDistantPast;
  std::vector<SurfaceProcesses> surfaces_;
};

}  // namespace cuelock
