#include "cli/media_arguments.h"

#include "config/client_config.h"
#include "config/endpoints.h"

namespace cuelock {

Result<LocalPlayers> load_local_players(const std::filesystem::path& directory) {
  auto config = load_client_config(directory);
  if (!config) return tl::unexpected(config.error());
  // The media belongs to a host, whichever node runs there now.
  apply_host_table(*config, {});
  if (config->profile == DirectoryProfile::kOperator) {
    // There, all players share the one copy of the media that `verify` reads.
    return LocalPlayers{*config, {config->rig.get_player(SurfaceId(), 0)}};
  }
  auto nodes = config->list_local_nodes();
  if (!nodes) return tl::unexpected(nodes.error());
  std::erase_if(*nodes, [&](NodeId node) { return config->rig.get_role(node) != Role::kPlayer; });
  if (nodes->empty()) return make_error("no player of {} runs on this machine", directory.string());
  return LocalPlayers{*std::move(config), *std::move(nodes)};
}

NodeId select_local_player(const ClusterConfig& config) {
  const auto local = load_local_players(config.directory);
  return local ? local->players.front() : config.rig.get_player(SurfaceId(), 0);
}

void add_version_argument(CLI::App& command, std::optional<std::string>& prefix,
                          std::string_view default_description) {
  // add_option would treat an empty argument, such as an unset shell variable, as missing.
  command
      .add_option_function<std::string>(
          "VERSION", [&prefix](const std::string& text) { prefix = text; },
          fmt::format("A version or a unique prefix (default: {})", default_description))
      ->type_name("");
}

void add_table_option(CLI::App& command, std::filesystem::path& table_path) {
  command
      .add_option("--table", table_path,
                  "CSV with the columns file, frame_count and frame_rate; default: assets.csv in "
                  "the directory")
      ->type_name("FILE");
}

void add_force_flag(CLI::App& command, boost::json::object& fields) {
  command.add_flag_callback(
      "--force", [&fields] { fields["force"] = true; },
      "Empty the layers that play an asset which the version lacks");
}

}  // namespace cuelock
