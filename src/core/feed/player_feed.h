#pragma once

#include <functional>

#include "base/token_bucket.h"
#include "model/node.h"
#include "wire/projection.h"

namespace cuelock {

/// Lets subscribers empty their socket buffers between the parts of a large batch.
inline constexpr Duration kFeedBatchInterval = 100us;

/// Otherwise the voters feed the players. One pair has few, and its sinks have no time to spare.
[[nodiscard]] bool is_fed_by_sinks(const Rig& rig);
/// An update for a player, or from a player to the sink.
[[nodiscard]] FeedUpdate make_projected_update(const LogProjector& projector, SurfaceId surface,
                                               LogPosition target, LogPosition release);
/// The position after `published` up to which to publish now, if any.
[[nodiscard]] std::optional<LogPosition> find_feed_target(const Log& log, LogPosition published,
                                                          bool sends_payloads);

/// What a push asks of the players that must hold its entries.
struct HoldRequest {
  /// Selects the player of each surface that always answers. If empty, that is the one on air.
  std::function<bool(NodeId)> is_responder;
  /// For the other player.
  ReportRequest other_request = ReportRequest::kStandbyHold;
  /// See FeedUpdate::hold_sink.
  std::optional<NodeId> sink;
};

/// Pushes new entries to some players, once and without acknowledgements.
class PlayerFeed {
 public:
  /// `surfaces` tells which players are on air. Past `push_count_per_tick`, each push has more
  /// entries.
  PlayerFeed(NodeContext& context, const Log& log, const std::vector<SurfaceStatus>& surfaces,
             std::int64_t push_count_per_tick, std::int64_t burst_count);

  /// How far the entries have been pushed, at least to the players that must hold them.
  [[nodiscard]] LogPosition get_position() const { return position_; }
  void set_position(LogPosition position);
  /// The players have been sent `release` with the entries that they had not held. A feed that is
  /// told this pushes few entries only to the players that must hold them.
  void observe_announcement(LogPosition release);
  void set_hold_request(HoldRequest request) { hold_request_ = std::move(request); }
  [[nodiscard]] bool has_new_entries() {
    return find_feed_target(log_, position_, false).has_value() || is_omission_overdue();
  }
  /// Requires `has_new_entries()`. From `due_time` on, the budget does not delay the push.
  /// Returns the number of datagrams.
  std::int64_t publish_entries(std::vector<NodeId> players, LogPosition release,
                               LocalTime due_time = kDistantFuture);

 private:
  /// Entries that some players have not been sent.
  struct Omission {
    /// Every player has been sent the entries up to here.
    LogPosition position;
    /// When `position` last advanced.
    LocalTime time;
  };

  [[nodiscard]] bool is_omission_overdue();
  /// Wakes only the players of `hold_surfaces`. The others read it at their next tick, or get
  /// nothing if `omits_others`. Returns the number of messages.
  std::int64_t push_entries(const LogProjector& projector, const SurfaceSet& hold_surfaces,
                            std::vector<NodeId> players, LogPosition release, bool omits_others);

  NodeContext& context_;
  const Log& log_;
  const std::vector<SurfaceStatus>& surfaces_;
  LogPosition position_;
  TokenBucket limiter_;
  HoldRequest hold_request_;
  std::optional<Omission> omission_;
  /// From then on, an announcement has room for every entry that a player has not reported.
  LocalTime omission_start_ = kDistantFuture;
};

}  // namespace cuelock
