#pragma once

#include "feed/backfill.h"
#include "feed/feed_server.h"
#include "feed/fetcher.h"

namespace cuelock {

/// A player keeps this many snapshot intervals of older entries, for a sink whose disk is behind.
inline constexpr std::int64_t kRetainedIntervalCount = 32;

/// The snapshot and log of a player or the sink. Its suffix may be uncommitted.
class FeedFollower {
 public:
  FeedFollower(NodeContext& context, Log initial_log,
               std::optional<SnapshotBuilder::Image> initial_state = std::nullopt);

  /// `release` is this node's release, which only a later release may contradict.
  void receive_update(NodeId source, const FeedUpdate& update, LogPosition release);

  void receive_snapshot(const Snapshot& snapshot, LogPosition release);
  void serve_fetch(NodeId requester, const FetchRequest& request, LogPosition release);
  /// Fetches what the log lacks, including `release`.
  void poll(LogPosition release);
  /// Advances the snapshot towards `release`. A player also discards old entries.
  void compact_log(LogPosition release);
  /// For a sink that catches up: folds all but the latest entries, even if they may be replaced. No
  /// other node receives the sink's snapshot, and a replaced entry resets it. May wait for the
  /// disk.
  void fold_old_entries();

  [[nodiscard]] const SnapshotBuilder& get_snapshots() const { return snapshots_; }
  /// On a sink that has resumed from a player: the last entry that may be incomplete. Otherwise 0.
  [[nodiscard]] LogIndex get_partial_index() const {
    return backfill_ ? backfill_->get_target() : LogIndex();
  }
  [[nodiscard]] const Log& get_log() const { return log_; }
  [[nodiscard]] Fetcher& get_fetcher() { return fetcher_; }

 private:
  [[nodiscard]] bool is_sink() const { return context_.rig.is_sink(context_.id); }
  void merge_update(NodeId source, const FeedUpdate& update, LogPosition release);
  [[nodiscard]] bool needs_player_source(LogPosition release) const;
  /// True if the sender of `update` has released a log that does not pass through this snapshot.
  [[nodiscard]] bool contradicts_snapshot(const FeedUpdate& update, LogPosition release) const;
  [[nodiscard]] bool can_merge(const FeedUpdate& update, LogPosition release) const;

  NodeContext& context_;
  Log log_;
  SnapshotBuilder snapshots_;
  Fetcher fetcher_;
  FeedServer server_;
  LocalTime voter_feed_time_ = context_.now;
  std::optional<Backfill> backfill_;
};

}  // namespace cuelock
