#pragma once

#include <map>

#include "model/node.h"

namespace cuelock {

/// Decides when a sink that cannot supply the entries of its release gives that release up: the
/// operator has forced recovery, a majority of the voters asks for the entries, and none has them.
class LostReleaseDetector {
 public:
  explicit LostReleaseDetector(NodeContext& context) : context_(context) {}

  /// Both ignore the messages of players.
  void observe_fetch(NodeId sender, const FetchRequest& request, LogPosition release);
  void observe_update(NodeId sender, const FeedUpdate& update, LogPosition release);

  [[nodiscard]] bool is_release_lost() const;
  [[nodiscard]] bool has_recent_fetch() const;

 private:
  NodeContext& context_;
  std::map<NodeId, LocalTime> fetch_times_;
  /// The first and the last of the consecutive queries for the release that no voter has satisfied.
  LocalTime first_query_time_ = kDistantPast;
  LocalTime last_query_time_ = kDistantPast;
};

}  // namespace cuelock
