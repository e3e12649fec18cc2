#pragma once

#include <map>
#include <vector>

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// A surface may miss a released cue only if it loses its players after the hold or, if the cue
/// needs no new media, after the last tick before the release. The verifier sees no holds, so it
/// accepts every miss that the reply reports.
class HoldChecker final : public Observer {
 public:
  explicit HoldChecker(Cluster& cluster);

  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_tick(const ClosedTick& tick) override;
  void observe_reply(const Attempt& attempt) override;

 private:
  /// By surface: the highest index that any of its players has reported as held.
  using HeldIndexes = std::vector<LogIndex>;

  [[nodiscard]] const Log& get_latest_log() const;
  /// Whether the entry at `index` kept its frame because a lost sink may have released it.
  [[nodiscard]] bool is_kept(LogIndex index) const;
  /// Only the log entry has the surfaces of a transport command, and `affects_follows`.
  [[nodiscard]] StampedRequest read_request(const Attempt& attempt) const;
  /// Whether `surface` was presented on the last tick before the release of `index`.
  [[nodiscard]] bool was_presented(SurfaceId surface, LogIndex index) const;

  const Cluster& cluster_;
  const Rig& rig_;
  HeldIndexes held_indexes_;
  /// By surface, for each increase of its held index: the frame that the player was rendering.
  std::vector<std::map<LogIndex, ShowFrame>> hold_frames_{rig_.surfaces.size()};
  /// By release index: `held_indexes_` when the sink first announced that release.
  std::map<LogIndex, HeldIndexes> releases_;
  /// For each release in turn, the surfaces presented on its last tick.
  std::vector<std::pair<LogIndex, SurfaceSet>> presentations_;
};

}  // namespace cuelock::sim
