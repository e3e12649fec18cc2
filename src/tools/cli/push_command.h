#pragma once

#include "cli/submission.h"
#include "media/chunk_reader.h"
#include "staging/source_directory.h"

namespace cuelock {

/// Adds push to the `media` command.
void add_push_command(CLI::App& media);

/// `media rollback --asset`: pushes and activates a version in which only `assets` have changed.
[[nodiscard]] Result<ExitStatus> run_asset_rollback(const SubmissionArguments& submission,
                                                    const std::vector<std::string>& assets);

/// `backup restore`: pushes a version with exactly the assets of `media`, and forces its
/// activation.
[[nodiscard]] Result<ExitStatus> run_media_restore(const std::filesystem::path& directory,
                                                   std::shared_ptr<const ChunkReader> media);

void print_skipped_files(const std::vector<SkippedFile>& files);
[[nodiscard]] boost::json::array encode_skipped_files(const std::vector<SkippedFile>& files);

}  // namespace cuelock
