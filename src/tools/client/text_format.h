#pragma once

#include <string>

#include "client/cluster_client.h"

namespace cuelock {

/// One line for an operator, without a line break.
[[nodiscard]] std::string format_reply(const Reply& reply, const Rig& rig);

/// A table of surfaces, then a summary and the alarms, which thus stay visible in a terminal.
[[nodiscard]] std::string format_status(const NodeStatus& status, const Rig& rig);

/// A table with one row for each layer in the body of GET /v1/layers.
[[nodiscard]] std::string format_layers(const boost::json::value& json, const Rig& rig);

/// A table of each player's verification, then the active and the previous version.
[[nodiscard]] std::string format_media_status(const ClusterStatus& status, const Rig& rig);

}  // namespace cuelock
