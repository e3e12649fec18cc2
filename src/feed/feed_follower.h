#pragma once

#include "feed/backfill.h"
#include "feed/feed_server.h"
#include "feed/fetcher.h"

namespace cuelock {

/// The in-memory snapshot and log of a player or the sink. Its suffix may be uncommitted.
class FeedFollower {
 public:
  FeedFollower(NodeContext& context, Log initial_log);

  /// `release` is this node's release, which only a later release may contradict.
  void receive_update(NodeId source, const FeedUpdate& update, LogPosition release);

  void receive_snapshot(const Snapshot& snapshot);
  /// Fetches what the log lacks, including `release`.
  void poll(LogPosition release);
  /// Advances the snapshot towards `release`. A player also discards old entries.
  void compact_log(LogPosition release);

  [[nodiscard]] const SnapshotBuilder& get_snapshots() const { return snapshots_; }
  [[nodiscard]] FeedServer& get_server() { return server_; }
  [[nodiscard]] const Log& get_log() const { return log_; }
  [[nodiscard]] Fetcher& get_fetcher() { return fetcher_; }

 private:
  /// True if the sender of `update` has released a log that does not pass through this snapshot.
  [[nodiscard]] bool contradicts_snapshot(const FeedUpdate& update, LogPosition release) const;
  [[nodiscard]] bool can_merge(const FeedUpdate& update, LogPosition release) const;

  NodeContext& context_;
  Log log_;
  SnapshotBuilder snapshots_;
  Fetcher fetcher_;
  FeedServer server_;
  /// Set on a sink whose log starts at a snapshot.
  std::optional<Backfill> backfill_;
};

}  // namespace cuelock
