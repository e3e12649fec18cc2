#pragma once

#include "feed/fetcher.h"

namespace cuelock {

/// Fetches from the voters the entries that a snapshot has replaced. The sink needs them to serve
/// every surface and to continue its stored log.
class Backfill {
 public:
  Backfill(NodeContext& context, Log& log);

  void poll();
  /// Prepends the fetched entries to the log once they reach its base.
  void receive_update(NodeId source, const FeedUpdate& update);

 private:
  NodeContext& context_;
  Log& log_;
  Log prefix_;
  Fetcher fetcher_;
};

}  // namespace cuelock
