#pragma once

// The media versions in a cluster directory. Every `version` may be 0 for the initial one.

#include "config/cluster_config.h"
#include "media/chunk_reader.h"

namespace cuelock {

inline constexpr std::string_view kVersionsDirectoryName = "versions";

/// Where `root` keeps a version: the manifest if `root` is the cluster directory, and the files if
/// it is a player's media directory.
[[nodiscard]] std::filesystem::path get_version_directory(const ClusterConfig& config,
                                                          const std::filesystem::path& root,
                                                          MediaVersion version);

/// The initial version, then those staged on this host, oldest first.
[[nodiscard]] std::vector<MediaVersion> list_media_versions(const ClusterConfig& config);
/// Whether that list has `version`. It reads no file.
[[nodiscard]] bool is_version_published(const ClusterConfig& config, MediaVersion version);
/// Makes `version` the newest in that list, atomically. Throws std::system_error.
void publish_media_version(const ClusterConfig& config, MediaVersion version);

/// Notes the version that a player of this machine plays. The file is only a hint for staging, so
/// it is not synced and errors are ignored.
void record_active_version(const ClusterConfig& config, MediaVersion version);
/// Unset if the file is missing or damaged.
[[nodiscard]] std::optional<MediaVersion> read_recorded_version(const ClusterConfig& config);

[[nodiscard]] Result<Manifest> read_version_manifest(const ClusterConfig& config,
                                                     MediaVersion version);
/// Opens the copy of `version` that `player` has. Missing media files are not an error.
[[nodiscard]] Result<std::unique_ptr<ChunkReader>> open_media_version(const ClusterConfig& config,
                                                                      NodeId player,
                                                                      MediaVersion version);

}  // namespace cuelock
