#pragma once

// The sinks' part of a status: its JSON and its alarms.

#include <boost/json/object.hpp>

#include "api/alarms.h"
#include "api/json_reader.h"
#include "api/name_index.h"

namespace cuelock {

/// `status.sinks`, or the equivalent for a single sink.
[[nodiscard]] std::vector<SinkHealth> list_sink_health(const ClusterStatus& status, NodeId node,
                                                       const Rig& rig);

/// Adds `arbiter` and `sinks` to the status of `node`.
void add_sink_fields(const ClusterStatus& status, NodeId node, const Rig& rig,
                     boost::json::object& json);
/// Does nothing for a single sink.
void read_sink_fields(ObjectReader& reader, const NameIndex& names, ClusterStatus& status);

/// " Affected: " and the sinks of pairs for which `is_failing` is set. Empty if there is none.
[[nodiscard]] std::string name_failing_sinks(const ClusterStatus& status, const Rig& rig,
                                             bool SinkHealth::* is_failing);
/// The alarms of a rig with sink pairs that name a sink.
[[nodiscard]] std::vector<Alarm> list_pair_alarms(const ClusterStatus& status, NodeId node,
                                                  const Rig& rig);

}  // namespace cuelock
