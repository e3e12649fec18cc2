#pragma once

#include <vector>

#include "model/node.h"

namespace cuelock {

/// What the sink knows of each running player process.
class PlayerTable {
 public:
  explicit PlayerTable(NodeContext& context);

  /// A player is ready while it sends records that are `usable`: on time, with a valid epoch.
  void observe_record(const Origin& origin, bool usable);
  /// Returns whether the player is ready.
  bool observe_report(const Origin& origin, const PlayerReport& report);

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
  /// The running players that do not hold `limit` or have not adopted `release`.
  [[nodiscard]] std::vector<NodeId> list_lagging_players(LogPosition limit, LogPosition release,
                                                         bool ready_only) const;

 private:
  struct Process {
    NodeId player;
    Incarnation incarnation;
    LocalTime message_time = kDistantPast;
    LocalTime usable_record_time = kDistantPast;
    LogPosition held;
    LogPosition release;
  };
  /// Room for a restarted or mistakenly duplicated process beside each slot's own.
  using SurfaceProcesses = std::array<Process, 2 * kSlotCount>;

  Process& touch_process(const Origin& origin);
  [[nodiscard]] bool is_ready(const Process& process) const;
  [[nodiscard]] bool is_connected(const Process& process) const;

  NodeContext& context_;
  Duration timeout_;
  std::vector<SurfaceProcesses> surfaces_;
};

}  // namespace cuelock
