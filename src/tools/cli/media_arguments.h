#pragma once

// The arguments that several `media` commands share.

#include <boost/json/object.hpp>

#include "cli/command.h"
#include "config/cluster_config.h"

namespace cuelock {

struct LocalPlayers {
  ClusterConfig config;
  std::vector<NodeId> players;
};

/// The players whose media is in the cluster directory. There is at least one.
[[nodiscard]] Result<LocalPlayers> load_local_players(const std::filesystem::path& directory);
/// The player whose media directory holds this machine's copy.
[[nodiscard]] NodeId select_local_player(const ClusterConfig& config);

/// The optional positional argument VERSION.
void add_version_argument(CLI::App& command, std::optional<std::string>& prefix,
                          std::string_view default_description);
void add_table_option(CLI::App& command, std::filesystem::path& table_path);
/// Sets `fields["force"]`.
void add_force_flag(CLI::App& command, boost::json::object& fields);

}  // namespace cuelock
