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

  void observe_member_marker(NodeId sink, const MemberMarker& marker) override;
  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_sink_tick(NodeId sink, const ClosedTick& tick) override;
  void observe_reply(const Attempt& attempt) override;

 private:
  /// By surface: the highest index that any of its players has reported as held.
  using HeldIndexes = std::vector<LogIndex>;

  struct Release {
    HeldIndexes held_indexes;
    /// The highest index that a player or a second sink had.
    LogIndex copied_index;
  };

  struct Member {
    /// In the latest round.
    LogIndex held_index;
    /// On its last tick.
    SurfaceSet presented_surfaces;
  };

  /// Covers the held entries after `previous_index`.
  void add_permissions(const Member& member, LogIndex previous_index);
  [[nodiscard]] const Log& get_latest_log() const;
  /// Whether the entry at `index` kept its frame because a lost sink may have released it.
  [[nodiscard]] bool is_kept(LogIndex index) const;
  /// Only the log entry has the surfaces of a transport command, and `affects_follows`.
  [[nodiscard]] StampedRequest read_request(const Attempt& attempt) const;
  /// Whether `surface` was presented on the last tick before a sink permitted `index`.
  [[nodiscard]] bool was_presented(SurfaceId surface, LogIndex index) const;

  const Cluster& cluster_;
  const Rig& rig_;
  HeldIndexes held_indexes_;
  /// By surface, for each increase of its held index: the frame that the player was rendering.
  std::vector<std::map<LogIndex, ShowFrame>> hold_frames_{rig_.surfaces.size()};
  /// By release index, as of when the sink first announced it or the arbiter proposed it.
  std::map<LogIndex, Release> releases_;
  LogPosition round_;
  /// With one sink: for each release in turn, the surfaces that could permit the next one.
  std::vector<std::pair<LogIndex, SurfaceSet>> presentations_;
  std::map<NodeId, Member> members_;
  /// With pairs, by entry: the surfaces that a member presented on its last tick before it held the
  /// entry in the releasing round, or from then until the release.
  std::map<LogIndex, SurfaceSet> permitting_surfaces_;
};

}  // namespace cuelock::sim
