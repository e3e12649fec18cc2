#pragma once

#include <deque>
#include <vector>

#include "model/node.h"

namespace cuelock {

/// Pulls the entries that a log lacks, one batch at a time, from whichever node answers.
class Fetcher {
 public:
  /// A large gap is first requested from the last of `fallback_sources`. They are tried in turn
  /// when the node that announced a position does not answer.
  Fetcher(NodeContext& context, const Log& log, std::vector<NodeId> fallback_sources);

  /// Records that `source` has `position`.
  void announce_position(NodeId source, LogPosition position);
  /// Called after `update` was merged into the log, or ignored.
  void observe_update(NodeId source, const FeedUpdate& update, bool log_changed);
  /// Fetches if the log is behind an announced position, or if `forced`. `release` is a position
  /// that every up-to-date log has.
  void poll(LogPosition release, bool forced = false);

  [[nodiscard]] bool is_behind() const { return log_.get_last_position() < target_; }

  /// Asks the next fallback source once. Its answer carries its release.
  void query_fallback_source(LogPosition release);
  /// If pushed entries take a longer route than their announcement, a new gap waits for a timeout.
  void set_gap_tolerated(bool is_tolerated) { is_gap_tolerated_ = is_tolerated; }
  void set_recovery_forced(bool is_forced) { recovery_forced_ = is_forced; }

 private:
  void send_request(NodeId source, LogPosition release);

  NodeContext& context_;
  const Log& log_;
  std::vector<NodeId> fallback_sources_;
  std::size_t next_fallback_;
  /// Nodes that have announced a missing position since they were last asked, oldest first.
  std::deque<NodeId> announcers_;
  /// Asked first: the node that last extended the log, or announced a small gap.
  NodeId source_;
  NodeId last_queried_;
  LogPosition target_;
  /// The end of the last slice that attached. It lets a log with a stale suffix make progress.
  LogPosition matched_;
  LocalTime wait_start_ = kDistantPast;
  int attempt_count_ = 0;
  bool recovery_forced_ = false;
  bool is_gap_tolerated_ = false;
};

}  // namespace cuelock
