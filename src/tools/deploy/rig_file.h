#pragma once

// The rig file, from which every host's cluster directory is generated.
// docs/operating/deployment.md lists its keys.

#include <map>

#include "config/cluster_config.h"
#include "model/show.h"

namespace cuelock {

/// The generated directory for consoles and for `preflight`, `replace` and `collect`.
inline constexpr std::string_view kOperatorDirectoryName = "operator";
/// There, all players refer to this one copy of the media.
inline constexpr std::string_view kOperatorMediaDirectoryName = "media";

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

struct RigPlan {
  std::map<std::string, RigHost> hosts;
  /// Its directories are relative, and it has no media and no secrets.
  ClusterConfig config;
  /// The text of cluster.toml.
  std::map<DirectoryProfile, std::string> cluster_files;
  std::vector<SurfaceGroup> groups;
  /// One sentence for each shared rack that `accepted_risks` permits.
  std::vector<std::string> risks;
};

/// An error names the line and the key.
[[nodiscard]] Result<RigPlan> read_rig_file(const std::filesystem::path& path,
                                            const std::string& cluster_id);

}  // namespace cuelock
