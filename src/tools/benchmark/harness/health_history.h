#pragma once

#include <map>

#include "base/result.h"
#include "model/status.h"

namespace cuelock {

/// The number of surfaces that have an on-air player and a standby.
[[nodiscard]] std::size_t count_standbys(const ClusterStatus& status);

/// Decides from repeated polls whether a cluster is healthy. Each voter and sink must itself have
/// reported all voters, sinks and standbys in one status, at most `max_age` before the last poll.
class HealthHistory {
 public:
  HealthHistory(const Rig& rig, Duration max_age) : rig_(rig), max_age_(max_age) {}

  /// `statuses` follows `Rig::list_voters_and_sinks`. The result is the last one, which must be
  /// healthy in this poll, with the leader and term of the first.
  [[nodiscard]] Result<ClusterStatus> check_poll(std::vector<ClusterStatus> statuses,
                                                 LocalTime now);

 private:
  const Rig& rig_;
  Duration max_age_;
  /// The time of each node's last healthy status.
  std::map<NodeId, LocalTime> healthy_times_;
};

}  // namespace cuelock
