#pragma once

#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// Throws Violation if a command ran that had arrived between a GO of its list and that GO's
/// refusal, or if one was refused with kEarlierGoRefused although no such GO precedes it.
void check_queued_gos(const verify::LogInterpreter& interpreter, FrameRate frame_rate);

}  // namespace cuelock::sim
