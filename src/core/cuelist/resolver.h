#pragma once

#include "cuelist/loaded_show.h"
#include "cuelist/transport_state.h"

namespace cuelock {

/// The replicated state at the end of the leader's log.
struct ShowInputs {
  const Rig& rig;
  const LoadedShow& show;
  const TransportState& transport;
  const MediaSwitch& media;
};

/// Turns cue numbers and playheads into the steps and layers that every node executes.
[[nodiscard]] tl::expected<Resolution, RefusalReason> resolve_command(
    const TransportCommand& command, const ShowInputs& inputs);

}  // namespace cuelock
