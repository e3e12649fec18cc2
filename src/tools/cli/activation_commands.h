#pragma once

#include <optional>

#include "cli/command.h"

namespace cuelock {

/// The optional positional argument VERSION.
void add_version_argument(CLI::App& command, std::optional<std::string>& prefix,
                          std::string_view default_description);

/// Adds activate, rollback and status to the `media` command.
void add_activation_commands(CLI::App& media);

}  // namespace cuelock
