#pragma once

#include <optional>

#include "model/status.h"

namespace cuelock {

/// The voter that carries the second copy of a message between `first` and `second`: one of
/// `voters`, in a third rack if there is one. Successive values of `attempt` take turns.
[[nodiscard]] std::optional<NodeId> choose_relay(const Rig& rig, VoterSet voters, NodeId first,
                                                 NodeId second, std::size_t attempt);

}  // namespace cuelock
