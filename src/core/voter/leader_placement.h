#pragma once

#include <map>

#include "model/node.h"

namespace cuelock {

/// Keeps the leader out of the racks of the arbiter and the witness. Doubt that outlasts either of
/// them needs a new round at once, and an election first would cost a tick.
class LeaderPlacement {
 public:
  explicit LeaderPlacement(const NodeContext& context) : context_(context) {}

  /// The voters to which this one should hand over, if it is `leader`.
  [[nodiscard]] VoterSet find_successors(std::optional<NodeId> leader,
                                         const SinkObservation& verdict);

 private:
  [[nodiscard]] int get_risk(NodeId voter) const;

  const NodeContext& context_;
  LocalTime earliest_time_ = kDistantPast;
  int risk_ = 0;
  /// By rack: when one of its sinks was last silent.
  std::map<std::size_t, LocalTime> silence_times_;
};

}  // namespace cuelock
