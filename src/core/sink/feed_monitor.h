#pragma once

#include "model/log.h"
#include "sink/leader_link.h"

namespace cuelock {

/// Detects a sink that hears the leader's requests but receives none of the entries that they
/// offer, as on a link that drops large datagrams. Such a sink can release no cue.
class FeedMonitor {
 public:
  FeedMonitor(const NodeContext& context, const Log& log, const LeaderLink& leader_link)
      : context_(context), log_(log), leader_link_(leader_link) {}

  void poll();
  [[nodiscard]] bool is_stalled() const;
  /// A much shorter stall, after which the partner of a sink does better without it.
  [[nodiscard]] bool is_lagging() const;

 private:
  const NodeContext& context_;
  const Log& log_;
  const LeaderLink& leader_link_;
  LogPosition last_position_;
  LocalTime stall_start_ = kDistantFuture;
};

}  // namespace cuelock
