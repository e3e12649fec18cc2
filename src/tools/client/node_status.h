#pragma once

#include <boost/json/value.hpp>
#include <vector>

#include "api/alarms.h"
#include "base/result.h"
#include "model/status.h"

namespace cuelock {

/// The status as one node reports it.
struct NodeStatus : ClusterStatus {
  NodeId node;
  /// The whole response, which also describes the show.
  boost::json::value json;

  /// The alarms in `json`, to which their codes refer. Unlike list_alarms, it includes the show's.
  [[nodiscard]] std::vector<Alarm> read_alarms() const;
};

}  // namespace cuelock
