#pragma once

#include "control/control_input.h"

namespace cuelock {

/// Sorts the requests of a stall by arrival. They must be in the order of reading, which is the
/// order in which their sockets became readable. Each stream keeps its order, and each datagram its
/// time. Where the order is unknown, a request that starts playback comes first. If it then
/// precedes a Stop or a pause in a detected stall, this sets its Arrival::is_order_unknown.
void sort_by_arrival(std::vector<ControlAttempt>& attempts);

/// The voter applies the fader values of a stall in the order of reading. This removes each value
/// from the surfaces on which one that was read before it has certainly arrived later.
void remove_outdated_levels(std::vector<LevelInput>& levels);

}  // namespace cuelock
