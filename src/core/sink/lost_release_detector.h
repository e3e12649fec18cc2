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
  /// True once the fetches of a majority of the voters have failed for some time, and still do.
  [[nodiscard]] bool has_waiting_majority() const;

 private:
  NodeContext& context_;
  std::map<NodeId, LocalTime> fetch_times_;
  /// The first and the last of the consecutive queries for the release that no voter has satisfied.
  /// The first and last fetch of the period in which a majority has been asking.
  LocalTime first_majority_time_ = kDistantPast;
  LocalTime last_majority_time_ = kDistantPast;
  LocalTime first_query_time_ = kDistantPast;
  LocalTime last_query_time_ = kDistantPast;
};

}  // namespace cuelock
