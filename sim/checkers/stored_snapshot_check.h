#pragma once

#include "sequencer/voter_state_machine.h"
#include "storage/log_format.h"
#include "timeline/snapshot_builder.h"

namespace cuelock::sim {

// Each function throws Violation unless a node that has just started from a stored snapshot has
// what a replay gives.

/// The entries of a voter or a sink, and its playback state.
void check_restored_node(const NodeContext& node_context, const SegmentReader& segments,
                         const Log& log, const SnapshotBuilder& restored);
/// The state and the request records.
void check_restored_voter(const Rig& rig, const Log& log, const VoterStateMachine& restored);

}  // namespace cuelock::sim
