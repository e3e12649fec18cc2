#pragma once

#include "feed/feed_follower.h"
#include "sink/confirmation_tracker.h"
#include "sink/panic_filter.h"
#include "sink/sink_snapshots.h"
#include "sink/sink_store.h"
#include "timeline/timeline.h"

namespace cuelock {

/// The sink's copy of the cue log, its release, and the state that is derived from the two.
struct SinkLog {
  SinkLog(NodeContext& context, Disk& disk);
  SinkLog(const SinkLog&) = delete;
  SinkLog& operator=(const SinkLog&) = delete;

  void receive_update(NodeId source, const FeedUpdate& update);
  /// Brings the timeline up to date.
  void follow_log();
  /// Makes `position` the release.
  void advance_release(LogPosition position, std::optional<ShowFrame> closed_tick);

  /// True if the log has the release and, for a single sink, that is exact.
  [[nodiscard]] bool has_current_release() const {
    return (is_paired || store.get_marked_tick()) && entries.contains(store.get_release());
  }
  /// Null while some entries are only a player's projection.
  [[nodiscard]] const Log* get_complete_entries() const {
    return feed.get_partial_index() == LogIndex() ? &entries : nullptr;
  }
  /// What the players should hold.
  [[nodiscard]] LogPosition get_offered_position() const {
    return entries.contains(limit) ? std::max(limit, store.get_release()) : store.get_release();
  }

  const bool is_paired;
  SinkStore store;
  FeedFollower feed;
  const Log& entries;
  ConfirmationTracker confirmations;
  PanicFilter panics;
  Timeline timeline;
  SinkSnapshotWriter snapshot_writer;
  /// ReleaseRequest::limit of the current round.
  LogPosition limit;
  /// False while a sink of a pair must put out nothing.
  bool may_present = !is_paired;
  /// Once set, the timeline follows the log even while that lacks the release.
  bool is_presented = false;
};

}  // namespace cuelock
