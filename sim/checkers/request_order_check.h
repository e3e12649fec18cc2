#pragma once

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// The acknowledged requests that one console sent to one voter must be logged in that order. It
/// skips media switches, and a request if another attempt, sent before the reply, may have logged
/// it.
void check_request_order(const Cluster& cluster);

}  // namespace cuelock::sim
