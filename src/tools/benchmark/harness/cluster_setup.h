#pragma once

// Changes to the media and the settings of a benchmark's cluster. Errors are exceptions.

#include "config/cluster_config.h"

namespace cuelock {

/// Rewrites cluster.toml so that, from their next start, no player but `player` runs the
/// verification pass. `verify_rate` is in bytes per second; 0 is unthrottled.
void select_verifying_player(ClusterConfig config, std::optional<NodeId> player,
                             std::int64_t verify_rate = kDefaultVerifyRate);

/// For the tables that write_cluster_file omits.
void append_to_cluster_file(const ClusterConfig& config, const std::string& text);

/// Replaces the media of a new cluster with sparse files of zeros, and writes their manifest.
void write_sparse_media(const ClusterConfig& config, std::uint64_t total_bytes);

/// Removes every player's media and the chunk table. Ignores errors.
void remove_media(const ClusterConfig& config);

/// The bytes per second at which O_DIRECT reads the start of each file in `media_directory`.
[[nodiscard]] double measure_direct_read_rate(const Manifest& manifest,
                                              const std::filesystem::path& media_directory);

/// Replaces `target`, a hard link to `source`, with a synced copy.
void replace_with_copy(const std::filesystem::path& source, const std::filesystem::path& target);
void flip_byte(const std::filesystem::path& path, std::uint64_t offset);
[[nodiscard]] bool have_equal_content(const std::filesystem::path& first_path,
                                      const std::filesystem::path& second_path);

}  // namespace cuelock
