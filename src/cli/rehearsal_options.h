#pragma once

#include "cli/command.h"
#include "rehearsal/harness/rehearsal_options.h"

namespace cuelock {

/// The options that `demo` and `bench` share.
void add_rehearsal_options(CLI::App& command, RehearsalOptions& options);

}  // namespace cuelock
