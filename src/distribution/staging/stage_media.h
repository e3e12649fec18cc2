#pragma once

#include "config/cluster_config.h"
#include "staging/file_installer.h"
#include "staging/source_directory.h"

namespace cuelock {

/// Receives the name of a step and its completed fraction, from one thread at a time.
using MediaProgressHandler = std::function<void(std::string_view step, double fraction)>;

struct StageOptions {
  std::filesystem::path source_directory;
  /// By default assets.csv in `source_directory`, if it exists.
  std::filesystem::path table_path;
  /// Unset if the cluster has not answered. The local players' record then replaces it.
  std::optional<MediaVersion> active_version;
};

struct StageResult {
  Manifest manifest;
  InstallTotals totals;
  /// The assets that the last staged or the active version has and this one lacks. If the active
  /// version is unknown, it may be any of this machine.
  std::vector<std::string> removed_assets;
  std::vector<SkippedFile> skipped_files;
};

/// Installs a directory of media files as a version for `players`, which is not empty. Repeating an
/// interrupted call resumes it. Invalid source files or tables change nothing.
[[nodiscard]] Result<StageResult> stage_media(const ClusterConfig& config,
                                              std::span<const NodeId> players,
                                              const StageOptions& options,
                                              const MediaProgressHandler& report_progress);

}  // namespace cuelock
