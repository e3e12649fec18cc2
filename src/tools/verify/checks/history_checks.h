#pragma once

#include "verify/evidence.h"
#include "verify/log_interpreter.h"

namespace cuelock::verify {

/// Compares what clients sent and received with the log, and fills `report.history`.
void check_history(const ClientHistory& history, const LogInterpreter& interpreter,
                   LogIndex majority_index, VerificationReport& report);

}  // namespace cuelock::verify
