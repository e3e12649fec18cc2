#pragma once

#include <map>

#include "feed/feed_follower.h"
#include "sink/player_table.h"

namespace cuelock {

/// Projects the entries that a player has not reported as held, as far as they fit one datagram.
/// Players that hold the same position share the work, and each entry is decoded once for them.
class UnheldEntries {
 public:
  UnheldEntries(const Rig& rig, const FeedFollower& feed) : rig_(rig), feed_(feed) {}

  /// The entries that `process` may lack, as far towards `limit` as they fit. Null if none does.
  [[nodiscard]] const LogProjector* find_projector(const PlayerTable::Process& process,
                                                   LogPosition limit);
  void clear() { projectors_.clear(); }

 private:
  const Rig& rig_;
  const FeedFollower& feed_;
  std::map<LogPosition, LogProjector> projectors_;
};

}  // namespace cuelock
