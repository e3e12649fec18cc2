#pragma once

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

/// Pushes new entries to some players, once and without acknowledgements.
class PlayerFeed {
 public:
  /// `surfaces` tells which players are on air. Past `push_count_per_tick`, each push has more
  /// entries.
  PlayerFeed(NodeContext& context, const Log& log, const std::vector<SurfaceStatus>& surfaces,
             std::int64_t push_count_per_tick, std::int64_t burst_count);

  /// How far the entries have been pushed.
  [[nodiscard]] LogPosition get_position() const { return position_; }
  void set_position(LogPosition position) { position_ = position; }
  [[nodiscard]] bool has_new_entries() const {
    return find_feed_target(log_, position_, false).has_value();
  }
  /// Requires `has_new_entries()`. From `due_time` on, the budget does not delay the push.
  void publish_entries(std::vector<NodeId> players, LogPosition release,
                       LocalTime due_time = kDistantFuture);

 private:
  /// Wakes only the players whose hold the release needs. The others read it at their next tick.
  void push_entries(const LogProjector& projector, std::vector<NodeId> players,
                    LogPosition release);

  NodeContext& context_;
  const Log& log_;
  const std::vector<SurfaceStatus>& surfaces_;
  LogPosition position_;
  TokenBucket limiter_;
};

}  // namespace cuelock
