#pragma once

// A voter's part of a stored snapshot.

#include "sequencer/voter_state_machine.h"
#include "timeline/snapshot_builder.h"

namespace cuelock {

/// They are of different log positions.
struct VoterImages {
  std::optional<VoterStateMachine::Image> state_machine;
  std::optional<SnapshotBuilder::Image> playback;
};

/// For comparisons: equal states have equal encodings.
[[nodiscard]] std::string encode_voter_state(const VoterState& state);

/// Only copies the two states. The result encodes them.
[[nodiscard]] PageStore::SnapshotEncoder make_voter_snapshot_encoder(
    const VoterStateMachine& state_machine, const SnapshotBuilder& playback, const Log& log);

/// Empty if `state_bytes` is unset or malformed, or depends on an entry that `log` lacks.
[[nodiscard]] VoterImages load_voter_snapshot(NodeContext& context,
                                              const std::optional<std::string>& state_bytes,
                                              const Log& log);

}  // namespace cuelock
