#pragma once

#include "sequencer/voter_state_machine.h"
#include "storage/log_format.h"

namespace cuelock::sim {

/// Throws Violation unless a voter that has just started from a stored snapshot has the entries,
/// the state and the request records that a replay of `segments` gives.
void check_restored_voter(const Rig& rig, const SegmentReader& segments, const Log& log,
                          const VoterStateMachine& restored);

}  // namespace cuelock::sim
