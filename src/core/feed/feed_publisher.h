#pragma once

#include "model/node.h"
#include "wire/projection.h"

namespace cuelock {

/// Sends one batch of the entries in (`after`, `target`], and returns the index of the last. With
/// `sends_rest`, the receiver does not fetch the others.
LogIndex send_entries(NodeContext& context, NodeId destination, const Log& log, LogIndex after,
                      LogPosition target, LogPosition release, bool sends_rest = false);
/// Sends one message to a player, or from a player to the sink.
void send_projection(NodeContext& context, NodeId destination, const LogProjector& projector,
                     LogPosition target, LogPosition release,
                     Delivery delivery = Delivery::kUrgent);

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
  [[nodiscard]] std::vector<NodeId> list_players(VoterSet healthy_voters, bool responders) const;

  NodeContext& context_;
  const Log& log_;
  const std::vector<SurfaceStatus>& surfaces_;
  /// How far the entries have been published.
  LogPosition sink_position_;
  LogPosition player_position_;
};

}  // namespace cuelock
