#pragma once

#include "feed/fetcher.h"

namespace cuelock {

/// Fetches from the voters the entries of which the sink has only a player's snapshot or
/// projection. It needs them to serve every surface and to continue its stored log.
class Backfill {
 public:
  /// `log` must still be complete.
  Backfill(NodeContext& context, Log& log);

  /// The entries up to `index` may be incomplete.
  void set_target(LogIndex index) { target_ = index; }
  [[nodiscard]] LogIndex get_target() const { return target_; }
  void poll();
  /// Returns true when the fetched entries have reached the target and completed the log.
  [[nodiscard]] bool receive_update(NodeId source, const FeedUpdate& update);

 private:
  NodeContext& context_;
  Log& log_;
  Log prefix_;
  Fetcher fetcher_;
  LogIndex target_;
};

}  // namespace cuelock
