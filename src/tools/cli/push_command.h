#pragma once

#include "cli/submission.h"
#include "staging/source_directory.h"

namespace cuelock {

/// Adds push to the `media` command.
void add_push_command(CLI::App& media);

/// `media rollback --asset`: pushes and activates a version in which only `assets` have changed.
[[nodiscard]] Result<ExitStatus> run_asset_rollback(const SubmissionArguments& submission,
                                                    const std::vector<std::string>& assets);

void print_skipped_files(const std::vector<SkippedFile>& files);
[[nodiscard]] boost::json::array encode_skipped_files(const std::vector<SkippedFile>& files);

}  // namespace cuelock
