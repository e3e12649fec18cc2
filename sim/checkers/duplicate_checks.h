#pragma once

#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// Throws Violation if a duplicate was accepted, or if a request was refused as a duplicate that
/// is none. `shows` is ResolutionChecker::get_shows.
void check_duplicate_gos(const verify::LogInterpreter& interpreter,
                         const std::map<LogIndex, Show>& shows, const Rig& rig);

}  // namespace cuelock::sim
