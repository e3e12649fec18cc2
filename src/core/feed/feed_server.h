#pragma once

#include <map>

#include "timeline/snapshot_builder.h"
#include "wire/projection.h"

namespace cuelock {

/// Answers fetches with one batch of the entries that the requester lacks, preceded by a snapshot
/// if it is far behind. Each requester's rate is limited, whichever incarnation asks.
class FeedServer {
 public:
  FeedServer(NodeContext& context, const Log& log, const SnapshotBuilder& snapshots)
      : context_(context), log_(log), snapshots_(snapshots) {}

  /// The entries up to `partial_index` are not served.
  void serve_fetch(NodeId requester, const FetchRequest& request, LogPosition release,
                   LogIndex partial_index = {});

 private:
  /// The requester's element of `reserved_until_`. All voters share the first voter's.
  LocalTime& get_reservation(NodeId requester);

  /// Sends a snapshot where one is useful, and returns the index after which the entries follow.
  LogIndex send_snapshot(NodeId requester, LogIndex after);

  /// Notes a request that only a large snapshot can answer. True if no other node serves it.
  [[nodiscard]] bool is_last_source(NodeId requester, LogIndex after);

  /// Players that have missed a push all ask for the same range, so the last one is kept.
  const LogProjector& get_projector(LogIndex after, LogIndex last);

  NodeContext& context_;
  const Log& log_;
  const SnapshotBuilder& snapshots_;
  std::optional<LogProjector> projector_;
  /// The current series of equal requests that `is_last_source` has noted.
  std::pair<NodeId, LogIndex> unserved_request_;
  LocalTime first_unserved_time_;
  LocalTime last_unserved_time_ = kDistantPast;
  /// For each requester, the time until which its replies so far use up the permitted rate.
  std::map<NodeId, LocalTime> reserved_until_;
  /// The same for all requesters together, so that serving leaves time for ticks and heartbeats.
  LocalTime busy_until_ = kDistantPast;
};

}  // namespace cuelock
