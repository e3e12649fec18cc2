#pragma once

#include <string>

#include "api/alarms.h"
#include "control/attempt_table.h"
#include "model/status.h"

namespace cuelock {

/// The body of GET /metrics on `node`, in the Prometheus text format 0.0.4.
[[nodiscard]] std::string format_metrics(const ClusterStatus& status, const ReplyCounters& counters,
                                         NodeId node, const Rig& rig,
                                         const std::optional<Alarm>& asset_alarm = {});

}  // namespace cuelock
