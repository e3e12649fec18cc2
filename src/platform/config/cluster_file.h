#pragma once

// cluster.toml; docs/reference/configuration.md lists its keys.

#include <cstdint>
#include <filesystem>

#include "config/cluster_config.h"

namespace cuelock {

class TableReader;

inline constexpr std::string_view kClusterFileName = "cluster.toml";
/// In an operator's directory, all players refer to this one copy of the media.
inline constexpr std::string_view kOperatorMediaDirectoryName = "media";
inline constexpr std::int64_t kClusterFileVersion = 1;
inline constexpr std::uint16_t kDefaultClusterPort = 7809;
inline constexpr std::uint16_t kDefaultHttpPort = 7811;
inline constexpr std::uint16_t kDefaultOscPort = 7812;

/// A frame is rendered during the tick before it, so no cue can meet a smaller lead.
inline constexpr std::int64_t kMinLeadFrames = 2;
inline constexpr std::int64_t kMaxLeadFrames = 600;
inline constexpr std::int64_t kDefaultDecodeUs = 200;

/// Rejects `key` unless `host` is an IPv4 address other than 0.0.0.0, or a name.
void check_host_address(const TableReader& table, std::string_view key, const std::string& host);
[[nodiscard]] bool is_valid_voter_count(std::size_t voter_count);
[[nodiscard]] bool is_valid_sink_count(std::size_t sink_count);
/// The pair of the surface with this index, when consecutive surfaces are divided evenly.
[[nodiscard]] std::size_t get_default_pair(std::size_t index, std::size_t surface_count,
                                           std::size_t pair_count);
/// The smallest lead of at least 3 frames and 50 ms.
[[nodiscard]] std::int64_t get_default_lead_frames(FrameRate frame_rate);
/// The duration of one frame.
[[nodiscard]] std::int64_t get_max_decode_us(FrameRate frame_rate);
/// The default ports, and the default directories as relative paths. It has no host and no marker.
[[nodiscard]] NodeConfig make_default_node(const Rig& rig, NodeId node);
/// The same for the spare that follows those in `config`.
[[nodiscard]] NodeConfig make_default_spare(const ClusterConfig& config, const std::string& name);
[[nodiscard]] std::string_view get_profile_name(DirectoryProfile profile);

/// Reads the root table into `config`, which has only its directory. Throws as TableReader does.
void read_cluster_table(const TableReader& root, ClusterConfig& config);
/// The result has no manifest, assets or secrets.
[[nodiscard]] Result<ClusterConfig> read_cluster_file(const std::filesystem::path& directory);
/// The same for the content of that file.
[[nodiscard]] Result<ClusterConfig> parse_cluster_text(const std::filesystem::path& directory,
                                                       std::string_view text);
[[nodiscard]] std::string format_surface_tables(const Rig& rig);
/// Omits `control`, `tls`, the frame log budget and the rates of single players. Writes the paths
/// of the nodes as they are. Throws std::system_error.
void write_cluster_file(const ClusterConfig& config);

}  // namespace cuelock
