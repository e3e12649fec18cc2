#pragma once

#include "cli/command.h"

namespace cuelock {

/// Adds activate, rollback and status to the `media` command.
void add_activation_commands(CLI::App& media);

}  // namespace cuelock
