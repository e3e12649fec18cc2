#pragma once

#include "feed/fetcher.h"

namespace cuelock {

/// The in-memory copy of the log on a player or the sink. Its suffix may be uncommitted.
class FeedFollower {
 public:
  FeedFollower(NodeContext& context, Log initial_log);

  /// `release` is this node's release, which only a later release may contradict.
  void receive_update(NodeId source, const FeedUpdate& update, LogPosition release);

  [[nodiscard]] const Log& get_log() const { return log_; }
  [[nodiscard]] Fetcher& get_fetcher() { return fetcher_; }

 private:
  [[nodiscard]] bool can_merge(const FeedUpdate& update, LogPosition release) const;

  NodeContext& context_;
  Log log_;
  Fetcher fetcher_;
};

}  // namespace cuelock
