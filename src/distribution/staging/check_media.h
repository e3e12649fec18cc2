#pragma once

#include "staging/stage_media.h"

namespace cuelock {

struct DamagedFile {
  NodeId player;
  std::filesystem::path path;
  std::string cause;
  std::uint64_t chunk_count = 0;
  /// The first and last index of each run of damaged chunks.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
};

/// Reads and hashes the copies of `version` that `players` have, and changes nothing. A file that
/// several players share is read once.
[[nodiscard]] Result<std::vector<DamagedFile>> check_media(
    const ClusterConfig& config, std::span<const NodeId> players, MediaVersion version,
    const MediaProgressHandler& report_progress);

}  // namespace cuelock
