#pragma once

#include "cuelist/timecode_tracker.h"
#include "sequencer/voter_state_machine.h"

namespace cuelock {

[[nodiscard]] Decision make_decision(const Request& request, Reply reply);

[[nodiscard]] ShowStatus make_show_status(const Log& log, const VoterStateMachine& state_machine,
                                          const TimecodeTracker& timecode,
                                          const Decision* go_failure, ShowFrame frame);

/// See Voter::list_decisions.
[[nodiscard]] std::vector<Decision> list_committed_decisions(const Log& log,
                                                             const VoterStateMachine& state_machine,
                                                             LogIndex commit_index, LogIndex after,
                                                             std::size_t max_count);

}  // namespace cuelock
