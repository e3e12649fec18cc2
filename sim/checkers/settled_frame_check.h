#pragma once

#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// Throws Violation if a request that an Outcome leaves undecided runs at or before its
/// `settled_frame`. A snapshot at that Outcome would lack the request.
void check_settled_frames(const Log& log, const verify::LogInterpreter& interpreter);

}  // namespace cuelock::sim
