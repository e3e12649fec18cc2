#pragma once

#include "base/token_bucket.h"
#include "model/node.h"

namespace cuelock {

/// The sinks to which `sender`, the leader or a sink, sends new entries. The leader serves up to 8
/// members of `round`, and those divide the other sinks. The mains come first.
[[nodiscard]] std::vector<NodeId> list_fed_sinks(const Rig& rig, const SinkRound& round,
                                                 NodeId sender);
[[nodiscard]] bool is_fed_by_leader(const Rig& rig, const SinkRound& round, NodeId sink);

/// Pushes new entries to some sinks, once and without acknowledgements.
class SinkFeed {
 public:
  SinkFeed(NodeContext& context, const Log& log);

  /// How far the entries have been pushed.
  [[nodiscard]] LogPosition get_position() const { return position_; }
  void set_position(LogPosition position) { position_ = position; }
  /// A sender that `is_receiving` further entries tells the sinks not to fetch them.
  void publish_entries(LogPosition release, bool is_receiving = false);

 private:
  NodeContext& context_;
  const Log& log_;
  LogPosition position_;
  TokenBucket limiter_;
};

}  // namespace cuelock
