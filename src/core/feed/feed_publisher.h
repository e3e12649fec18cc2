#pragma once

#include "base/token_bucket.h"
#include "model/node.h"
#include "wire/projection.h"

namespace cuelock {

/// Sends one batch of the entries in (`after`, `target`], and returns the index of the last. With
/// `sends_rest`, the receiver does not fetch the others.
LogIndex send_entries(NodeContext& context, std::span<const NodeId> destinations, const Log& log,
                      LogIndex after, LogPosition target, LogPosition release,
                      bool sends_rest = false);
/// An update for a player, or from a player to the sink.
[[nodiscard]] FeedUpdate make_projected_update(const LogProjector& projector, SurfaceId surface,
                                               LogPosition target, LogPosition release);

/// Pushes a voter's new entries to its share of the players, once and without acknowledgements.
class FeedPublisher {
 public:
  /// `surfaces` is the sink's latest status.
  FeedPublisher(NodeContext& context, const Log& log, const std::vector<SurfaceStatus>& surfaces);

  /// The players are divided among `healthy_voters`. The leader also pushes to the sink.
  void publish_entries(VoterSet healthy_voters, std::optional<NodeId> leader, LogIndex commit_index,
                       LogPosition release);

 private:
  /// The position up to which to publish now, if any.
  [[nodiscard]] std::optional<LogPosition> find_target(LogPosition published,
                                                       bool sends_payloads) const;
  [[nodiscard]] std::vector<NodeId> list_players(VoterSet healthy_voters,
                                                 std::optional<NodeId> leader) const;
  /// Wakes only the players whose hold the release needs. The others read it at their next tick.
  void push_entries(const LogProjector& projector, std::vector<NodeId> players,
                    LogPosition release);

  NodeContext& context_;
  const Log& log_;
  const std::vector<SurfaceStatus>& surfaces_;
  /// How far the entries have been published.
  LogPosition sink_position_;
  LogPosition player_position_;
  TokenBucket push_limiter_;
};

}  // namespace cuelock
