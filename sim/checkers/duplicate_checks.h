#pragma once

#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// Throws Violation if a duplicate, or a request of a console that could not take over, was
/// accepted, or if another request was refused as one. `shows` is ResolutionChecker::get_shows.
void check_duplicate_gos(const verify::LogInterpreter& interpreter,
                         const std::map<LogIndex, Show>& shows, const Rig& rig);

/// Whether `request` came by OSC, MSC or DMX.
[[nodiscard]] bool can_wait_for_takeover(const Request& request);

}  // namespace cuelock::sim
