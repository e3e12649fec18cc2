#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "model/status.h"

namespace cuelock {

struct Alarm {
  std::string_view code;
  /// What is wrong and what the operator should do.
  std::string message;
};

/// The alarms in the `status` that `node` reported: voters, surfaces, the sink, then the show.
[[nodiscard]] std::vector<Alarm> list_alarms(const ClusterStatus& status, NodeId node,
                                             const Rig& rig);

}  // namespace cuelock
