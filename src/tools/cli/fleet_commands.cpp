// shutdown, logs and backup.

#include <fmt/format.h>

#include "benchmark/harness/running_rig.h"
#include "cli/commands.h"
#include "cli/deployment_commands.h"
#include "cli/media_arguments.h"
#include "cli/progress_bar.h"
#include "cli/push_command.h"
#include "client/text_format.h"
#include "config/endpoints.h"
#include "deploy/backup.h"
#include "deploy/fleet_operations.h"
#include "maintenance/maintenance_client.h"
#include "system/background_priority.h"

namespace cuelock {
namespace {

struct FleetArguments {
  std::filesystem::path cluster_directory;
  std::filesystem::path backup_directory;
  std::vector<std::string> names;
  std::size_t line_count = 100;
  bool force = false;
};

using FleetHandler = Result<ExitStatus> (*)(const FleetArguments&, const ClusterConfig&);

/// Playback continues without voters, so their silence does not show that no show is running.
Result<> check_between_shows(const FleetArguments& arguments, const ClusterConfig& config) {
  if (arguments.force) return {};
  return ClusterClient(config)
      .wait_for_leader(kDefaultRetryDuration)
      .and_then(check_no_show)
      .map_error([](const Error& error) {
        return Error{
            fmt::format("nothing was changed: {}. --force skips this check", error.message)};
      });
}

Result<ExitStatus> run_shutdown(const FleetArguments& arguments, const ClusterConfig& config) {
  if (const auto result = check_between_shows(arguments, config); !result)
    return report_failure(result.error().message);
  const auto [stopped_count, errors] = shut_down_rig(config);
  for (const Error& error : errors) print_error("not stopped: " + error.message);
  fmt::print("Stopped {} of {} processes.\n", stopped_count, config.get_endpoint_count());
  return to_exit_status(errors.empty());
}

Result<ExitStatus> run_logs(const FleetArguments& arguments, const ClusterConfig& config) {
  auto endpoints = arguments.names.empty() ? list_endpoint_ids(config) : std::vector<NodeId>();
  std::erase_if(endpoints, [&](NodeId endpoint) { return config.rig.is_absent(endpoint); });
  for (const std::string& name : arguments.names) {
    const auto named = find_endpoint(config, name);
    if (!named) return make_error("no node or spare is named {:?}", name);
    const NodeId endpoint = get_assigned_endpoint(config, config.hosts, named->id);
    if (std::ranges::count(endpoints, endpoint) == 0) endpoints.push_back(endpoint);
  }
  const auto [lines, errors] = fetch_recent_logs(config, endpoints, arguments.line_count);
  for (const std::string& line : lines) fmt::print("{}\n", line);
  for (const Error& error : errors)
    print_error(fmt::format("no log from {}; read it on that host", error.message));
  return to_exit_status(errors.empty());
}

Result<ExitStatus> run_backup_create(const FleetArguments& arguments, const ClusterConfig& config) {
  enter_background("cuelock", BackgroundPriority::kLow);
  return report_collection(create_backup(config, select_local_player(config),
                                         arguments.backup_directory, ProgressBar().make_handler()),
                           arguments.backup_directory);
}

Result<ExitStatus> run_backup_restore(const FleetArguments& arguments,
                                      const ClusterConfig& config) {
  const auto backup =
      read_backup(arguments.backup_directory, config.rig, ProgressBar().make_handler());
  if (!backup) return tl::unexpected(backup.error());
  if (const auto result = check_between_shows(arguments, config); !result)
    return report_failure(result.error().message);
  auto status = run_media_restore(config.directory, backup->media);
  if (status != ExitStatus::kSuccess) return status;
  const auto reply = ClusterClient(config).load_show(backup->show_text);
  if (!is_acknowledged(reply)) {
    return report_failure(
        fmt::format("the media is restored, but not the show: {}; run the command again",
                    reply ? format_reply(*reply, config.rig) : reply.error().message));
  }
  fmt::print("Restored the media and the show of {}.\n", arguments.backup_directory.string());
  return ExitStatus::kSuccess;
}

}  // namespace

void add_fleet_commands(CLI::App& program) {
  auto arguments = std::make_shared<FleetArguments>();
  const auto add_fleet_command = [&](CLI::App& parent, const char* name, const char* description,
                                     FleetHandler handler) {
    CLI::App& command = add_command(parent, name, description, [arguments, handler] {
      return load_current_config(arguments->cluster_directory).and_then([&](const auto& config) {
        return handler(*arguments, config);
      });
    });
    add_cluster_option(command, arguments->cluster_directory);
    return &command;
  };

  CLI::App* const shutdown =
      add_fleet_command(program, "shutdown", "Stop every node and spare", run_shutdown);
  shutdown->add_flag("--all")->description("Confirms that the whole rig stops")->required();
  shutdown->footer("The processes stay stopped until their units are started or their hosts boot.");

  CLI::App* const logs =
      add_fleet_command(program, "logs", "Print the recent log lines of the hosts", run_logs);
  logs->add_option("NAME", arguments->names, "Nodes or spares (default: all)")->type_name("");
  logs->add_option("--lines", arguments->line_count, "The number of lines of each process")
      ->capture_default_str()
      ->check(CLI::Range(std::size_t{1}, kMaxMaintenanceReplyBytes));

  CLI::App& backup = *program.add_subcommand("backup", "Save or restore the show and its media");
  backup.require_subcommand(1);
  add_fleet_command(backup, "create", "Save the loaded show, the media and the logs",
                    run_backup_create)
      ->add_option("OUTPUT", arguments->backup_directory, "A missing or empty directory")
      ->type_name("")
      ->required();
  CLI::App* const restore = add_fleet_command(
      backup, "restore", "Give a running cluster the media and the show of a backup",
      run_backup_restore);
  restore->add_option("BACKUP", arguments->backup_directory, "The result of `backup create`")
      ->type_name("")
      ->required();
  for (CLI::App* const command : {shutdown, restore})
    command->add_flag("--force", arguments->force, "Do so although a show may be running");
}

}  // namespace cuelock
