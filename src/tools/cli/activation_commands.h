#pragma once

#include <optional>

#include "cli/command.h"
#include "model/media.h"

namespace cuelock {

/// The optional positional argument VERSION.
void add_version_argument(CLI::App& command, std::optional<std::string>& prefix,
                          std::string_view default_description);

/// Adds activate, rollback and status to the `media` command.
void add_activation_commands(CLI::App& media);

/// Unset while the cluster is stopped, and on a player's host, which has no token.
[[nodiscard]] std::optional<MediaVersion> fetch_active_version(
    const std::filesystem::path& directory);

}  // namespace cuelock
