#pragma once

// The rig file, from which every host's cluster directory is generated.
// docs/operating/deployment.md lists its keys.

#include <map>

#include "config/cluster_file.h"
#include "model/show.h"

namespace cuelock {

/// The generated directory for consoles and for `preflight`, `replace` and `collect`.
inline constexpr std::string_view kOperatorDirectoryName = "operator";

inline constexpr std::int64_t kRigFileVersion = 1;
/// Each further process of a host has its ports this much higher.
inline constexpr int kPortStride = 10;
inline constexpr std::string_view kPlayersRisk = "players_share_rack";
inline constexpr std::string_view kVotersRisk = "voters_share_rack";
inline constexpr std::string_view kSinksRisk = "sinks_share_rack";

struct RigHost {
  std::string address;
  /// On the second network, or empty.
  std::string second_address;
  /// In lower case.
  std::string rack;
  /// The names of its nodes and spares.
  std::vector<std::string> endpoints;
  DirectoryProfile profile = DirectoryProfile::kPlayer;
};

struct RigGroup {
  std::string name;
  std::vector<std::string> surface_names;
};

/// A file for a running cluster may still name the hosts and the group members of removed surfaces.
enum class RigFileUse : std::uint8_t { kNewCluster, kRunningCluster };

struct RigPlan {
  std::map<std::string, RigHost> hosts;
  /// Its directories are relative, and it has no media and no secrets.
  ClusterConfig config;
  /// The text of cluster.toml.
  std::map<DirectoryProfile, std::string> cluster_files;
  /// Empty for kRunningCluster.
  std::vector<SurfaceGroup> groups;
  /// Unset if the file has no key `groups`.
  std::optional<std::vector<RigGroup>> group_definitions;
  /// The surfaces whose `pair` is given, by their index in the file.
  SurfaceSet paired_surfaces;
  /// One sentence for each shared rack that `accepted_risks` permits.
  std::vector<std::string> risks;
};

/// An error names the line and the key.
[[nodiscard]] Result<RigPlan> read_rig_file(const std::filesystem::path& path,
                                            const std::string& cluster_id,
                                            RigFileUse use = RigFileUse::kNewCluster);

}  // namespace cuelock
