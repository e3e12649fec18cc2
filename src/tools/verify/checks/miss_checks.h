#pragma once

#include <set>

#include "verify/checks/presentation_index.h"
#include "verify/evidence.h"
#include "verify/log_interpreter.h"

namespace cuelock::verify {

/// Replays the final log and fills `report.misses`. A cue belongs to the performance of its frame.
/// Returns the entries that are known to have missed their own assigned frame.
[[nodiscard]] std::set<LogIndex> report_missed_cues(const VerifierInput& evidence,
                                                    const LogInterpreter& interpreter,
                                                    const PresentationIndex& presentation,
                                                    VerificationReport& report);

}  // namespace cuelock::verify
