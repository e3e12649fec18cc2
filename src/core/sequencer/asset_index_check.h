#pragma once

#include "sequencer/voter_state_machine.h"

namespace cuelock {

/// Whether `request` gives another name to an asset index that is in use. The voter that decoded it
/// may lack the active version's manifest, or may not have applied the last activation or load.
[[nodiscard]] bool has_asset_index_conflict(const Request& request,
                                            const VoterState& state_machine);

}  // namespace cuelock
