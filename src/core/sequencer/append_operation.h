#pragma once

#include "consensus/voter_store.h"
#include "sequencer/voter_state_machine.h"

namespace cuelock {

/// Appends to a leader's log, and applies the entry without decoding it.
inline LogIndex append_operation(VoterStore& store, VoterStateMachine& state_machine,
                                 Operation operation) {
  const auto index = store.append_operation(operation);
  state_machine.apply_appended(std::move(operation));
  return index;
}

}  // namespace cuelock
