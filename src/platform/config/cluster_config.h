#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/control_config.h"
#include "config/tls_files.h"
#include "media/chunk_table.h"
#include "model/host_table.h"
#include "model/rig.h"

namespace cuelock {

using ClusterKey = std::array<unsigned char, 32>;

/// A node also receives on the UDP port this far above its `cluster_port`.
inline constexpr std::uint16_t kDeferredPortOffset = 1;

inline constexpr std::int64_t kMegabyte = 1'000'000;
inline constexpr std::int64_t kDefaultVerifyRate = 200 * kMegabyte;
inline constexpr std::int64_t kDefaultRepairRate = 50 * kMegabyte;
inline constexpr std::int64_t kDefaultFrameLogBudgetBytes = 20'000 * kMegabyte;
inline constexpr std::size_t kMaxSpareCount = 16;

[[nodiscard]] constexpr bool is_spare(NodeId endpoint) {
  return endpoint >= kFirstSpareId;
}

/// Determines which secrets a cluster directory holds.
enum class DirectoryProfile : std::uint8_t {
  kComplete,  ///< The cluster key and the tokens.
  kPlayer,    ///< Only the cluster key.
  kOperator,  ///< The tokens and the maintenance key.
  kArchive,   ///< None: the result of `cuelock collect`.
};

/// Paths are absolute. A port or path that the role does not use is 0 or empty.
struct NodeConfig {
  NodeId id;
  std::string name;
  Role role = Role::kVoter;
  /// An IPv4 address or a name, for `resolve_address`. The node binds every socket to it.
  std::string host;
  /// The same on the second network, or empty.
  std::string second_host;
  std::uint16_t cluster_port = 0;  ///< UDP for messages, and TCP for media repair.
  std::uint16_t http_port = 0;     ///< Voters and sinks.
  std::uint16_t osc_port = 0;      ///< Voters.
  std::filesystem::path data_directory;
  std::filesystem::path media_directory;  ///< Players.
  std::filesystem::path marker_path;      ///< Voters and sinks.
  /// Whether a player runs the background verification pass.
  bool verify_media = true;
  /// A player's own rate, in place of a share of ClusterConfig::verify_rate.
  std::optional<std::int64_t> verify_rate;
  bool uses_tls = false;
  /// Empty if it is unknown.
  std::string rack;

  /// "http://host:port" or "https://host:port", without a trailing slash.
  [[nodiscard]] std::string get_http_url(std::size_t network = 0) const;
  /// `host` and any `second_host`, indexed by network.
  [[nodiscard]] std::vector<std::string> list_hosts() const;
  [[nodiscard]] std::vector<std::string> list_http_urls() const;
};

/// The content of a cluster directory; docs/reference/configuration.md describes its files.
struct ClusterConfig {
  /// Absolute.
  std::filesystem::path directory;
  /// Distinguishes the markers of clusters on one machine. It is not a secret.
  std::string cluster_id;
  Rig rig;
  Manifest manifest;
  DirectoryProfile profile = DirectoryProfile::kComplete;
  /// Indexed by `Rig::get_node_index`. A node that `hosts` assigns to a spare has its address.
  std::vector<NodeConfig> nodes;
  /// Their ids start at kFirstSpareId, and are never stored or sent.
  /// They have the ports and directories of every role.
  std::vector<NodeConfig> spares;
  /// The replacements that this directory knows of.
  HostTable hosts;
  /// What cluster.toml says about the nodes in `hosts`.
  std::map<NodeId, NodeConfig> replaced_nodes;
  std::int64_t frame_log_budget_bytes = kDefaultFrameLogBudgetBytes;
  /// The CPU time that a player spends on decoding one frame, in microseconds.
  std::int64_t decode_us = 0;
  /// Whether the two players of a surface run on disjoint halves of the allowed cores.
  bool split_player_cores = false;
  /// In bytes per second, for all players of a host together. 0 is unthrottled.
  std::int64_t verify_rate = kDefaultVerifyRate;
  std::int64_t repair_rate = kDefaultRepairRate;
  ControlConfig control;
  std::optional<TlsFiles> tls;

  ClusterKey cluster_key{};
  ClusterKey maintenance_key{};
  std::string operator_token;
  std::string viewer_token;

  [[nodiscard]] std::size_t get_endpoint_count() const { return nodes.size() + spares.size(); }
  /// The position of a node or spare in `list_endpoints`.
  [[nodiscard]] std::size_t get_endpoint_index(NodeId endpoint) const {
    return is_spare(endpoint) ? nodes.size() + (endpoint - kFirstSpareId)
                              : rig.get_node_index(endpoint);
  }
  /// Also accepts the id of a spare.
  [[nodiscard]] const NodeConfig& get_node(NodeId node) const {
    return is_spare(node) ? spares.at(node - kFirstSpareId) : nodes.at(rig.get_node_index(node));
  }
  [[nodiscard]] std::filesystem::path get_chunk_table_path() const {
    return directory / kChunkTableFileName;
  }
  [[nodiscard]] std::filesystem::path get_marker_path(std::string_view name) const;
  /// The file of the HostBudget.
  [[nodiscard]] std::filesystem::path get_budget_path() const;
  /// The nodes and spares whose configured host is this machine. Resolving names may block.
  [[nodiscard]] Result<std::vector<NodeId>> list_local_nodes() const;
  /// Also accepts a former name.
  [[nodiscard]] std::optional<NodeId> find_node(std::string_view name) const;
  /// The name of the service and the files of a node or spare. Renaming a surface keeps it.
  [[nodiscard]] std::string get_process_name(NodeId endpoint) const;
};

/// "voter", "sink" or "player".
[[nodiscard]] std::string_view get_role_name(Role role);

/// Reads cluster.toml, the media manifest, the key and the tokens. It resolves no host name.
[[nodiscard]] Result<ClusterConfig> load_cluster_config(const std::filesystem::path& directory);

}  // namespace cuelock
