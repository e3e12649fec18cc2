#pragma once

// Every version that this machine has staged, also the deleted ones. With it, the same files give
// the same version on all machines, whatever each has deleted since.

#include <filesystem>
#include <map>

#include "media/manifest.h"

namespace cuelock {

struct VersionSummary {
  std::string chunk_table_hash;
  std::size_t asset_id_count = 0;
};

using VersionHistory = std::map<MediaVersion, VersionSummary>;

/// A missing file is an empty history.
[[nodiscard]] Result<VersionHistory> read_version_history(
    const std::filesystem::path& versions_directory);
/// Throws std::system_error.
void write_version_history(const std::filesystem::path& versions_directory,
                           const VersionHistory& history);

}  // namespace cuelock
