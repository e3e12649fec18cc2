#pragma once

#include "feed/player_feed.h"
#include "feed/sink_feed.h"

namespace cuelock {

/// Pushes a voter's new entries to its share of the players and, on the leader, to the sinks.
class FeedPublisher {
 public:
  /// `surfaces` is the sink's latest status.
  FeedPublisher(NodeContext& context, const Log& log, const std::vector<SurfaceStatus>& surfaces);

  /// The players are divided among `healthy_voters`.
  void publish_entries(VoterSet healthy_voters, std::optional<NodeId> leader, LogIndex commit_index,
                       LogPosition release);

 private:
  [[nodiscard]] std::vector<NodeId> list_players(VoterSet healthy_voters,
                                                 std::optional<NodeId> leader) const;

  NodeContext& context_;
  const Log& log_;
  SinkFeed sink_feed_;
  PlayerFeed player_feed_;
};

}  // namespace cuelock
