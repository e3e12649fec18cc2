#pragma once

#include <boost/json/value.hpp>
#include <string_view>

#include "api/alarms.h"
#include "api/name_index.h"
#include "model/status.h"

namespace cuelock {

/// "leader", "follower" or "recovering", for the `voter` that reported `status`.
[[nodiscard]] std::string_view get_voter_state(const ClusterStatus& status, NodeId voter);

/// The body of GET /v1/status on `node`, with its alarms.
[[nodiscard]] boost::json::object encode_status(const ClusterStatus& status, NodeId node,
                                                const Rig& rig,
                                                const std::optional<Alarm>& asset_alarm = {});
/// Leaves ClusterStatus::show unset, because the status has only a summary of the show.
[[nodiscard]] Result<ClusterStatus> decode_status(const boost::json::value& json,
                                                  const NameIndex& names);

}  // namespace cuelock
