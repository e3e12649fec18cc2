#pragma once

// A backup is the result of `collect` with its own copy of the media, the rig in rig.toml, the
// loaded show in show.toml and the active media version in active-media.toml. It has no secrets.

#include "deploy/collect_logs.h"
#include "media/chunk_reader.h"
#include "staging/stage_media.h"

namespace cuelock {

/// `local_player` has this machine's copy of the media. A failure leaves no `directory`.
[[nodiscard]] Result<std::vector<CollectedNode>> create_backup(
    const ClusterConfig& config, NodeId local_player, const std::filesystem::path& directory,
    const MediaProgressHandler& report_progress);

struct BackupContent {
  std::string show_text;
  std::shared_ptr<const ChunkReader> media;
};

/// Fails if the backup is damaged, or does not fit the frame rate and the surfaces of `target`.
[[nodiscard]] Result<BackupContent> read_backup(const std::filesystem::path& directory,
                                                const Rig& target,
                                                const MediaProgressHandler& report_progress);

}  // namespace cuelock
