#pragma once

#include <span>

#include "model/node.h"

namespace cuelock {

/// Sends one train of the entries in (`after`, `target`], and returns the index of the last.
LogIndex send_train(NodeContext& context, std::span<const NodeId> destinations, const Log& log,
                    LogIndex after, LogPosition target, LogPosition release,
                    Delivery delivery = Delivery::kUrgent);

/// Pushes a voter's new entries to its share of the players, once and without acknowledgements.
class FeedPublisher {
 public:
  /// `surfaces` is the sink's latest status.
  FeedPublisher(NodeContext& context, const Log& log, const std::vector<SurfaceStatus>& surfaces);

  /// The players are divided among `healthy_voters`. The leader also pushes to the sink.
  void publish_entries(VoterSet healthy_voters, bool is_leader, LogIndex commit_index,
                       LogPosition release);

 private:
  [[nodiscard]] std::vector<NodeId> list_players(VoterSet healthy_voters, bool responders) const;

  NodeContext& context_;
  const Log& log_;
  const std::vector<SurfaceStatus>& surfaces_;
  LogPosition published_;
};

}  // namespace cuelock
