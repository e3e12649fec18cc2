#pragma once

#include <map>
#include <set>

#include "model/node.h"

namespace cuelock {

/// Of one voter or sink.
inline constexpr std::size_t kMaxQueuedCommandCount = 2 * kMaxSurfaceCount;

/// Every sink for a mute or a restore, and otherwise those of the player's surface.
[[nodiscard]] std::vector<NodeId> list_affected_sinks(const Rig& rig, const SinkCommand& command);

/// Combines the sinks' replies to one SinkCommand at a time. The answer names no sink only if every
/// affected member of one round has replied in that round: a reply from before its adoption would
/// not show that the display ignores an excluded sink.
class CommandReplies {
 public:
  explicit CommandReplies(NodeContext& context) : context_(context) {}

  /// A reply to another command than the previous one discards the earlier replies.
  void add_reply(NodeId sink, const SinkCommandReply& reply);
  /// Unset until an affected member has replied, and the others have too or have timed out.
  [[nodiscard]] std::optional<Reply> find_answer(const SinkCommand& command);

 private:
  NodeContext& context_;
  std::int64_t sequence_ = 0;
  std::map<NodeId, SinkCommandReply> replies_;
  LocalTime first_reply_time_;
  /// They have not replied since they timed out, and delay further commands only briefly.
  std::set<NodeId> silent_sinks_;
};

}  // namespace cuelock
