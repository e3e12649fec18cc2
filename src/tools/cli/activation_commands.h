#pragma once

#include <optional>

#include "cli/submission.h"
#include "model/media.h"

namespace cuelock {

/// Waits up to 3 s until the running players report that they have `version`.
void wait_for_staging_reports(const ClusterConfig& config, MediaVersion version);
[[nodiscard]] Result<ExitStatus> submit_media_switch(SubmissionArguments arguments,
                                                     MediaVersion version);

/// Adds activate, rollback and status to the `media` command.
void add_activation_commands(CLI::App& media);

/// Unset while the cluster is stopped, and on a player's host, which has no token.
[[nodiscard]] std::optional<MediaVersion> fetch_active_version(
    const std::filesystem::path& directory);

}  // namespace cuelock
