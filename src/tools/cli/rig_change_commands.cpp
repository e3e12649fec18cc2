// The subcommands of `rig` that need a running cluster.

#include <fmt/format.h>

#include <boost/json/value_from.hpp>

#include "cli/commands.h"
#include "deploy/apply_rig.h"
#include "deploy/export_rig.h"
#include "deploy/rig_diff.h"
#include "maintenance/maintenance_client.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

struct RigChangeArguments {
  std::filesystem::path cluster_directory;
  std::filesystem::path rig_path;
  bool json = false;
  bool restarts_sink = false;
};

void print_differences(const RigDiff& diff, bool json) {
  boost::json::array differences;
  for (const auto& [kind, name, description, cues] : diff.differences) {
    differences.push_back(boost::json::object{{"kind", kind},
                                              {"name", name},
                                              {"description", description},
                                              {"cues", boost::json::value_from(cues)}});
    if (json) continue;
    fmt::print("{}{}\n", kind == kUnsupportedKind ? "cannot " : "", description);
    if (!cues.empty()) fmt::print("  these cues will skip it: {}\n", fmt::join(cues, ", "));
  }
  if (json) {
    print_json(
        boost::json::object{{"revision", diff.target.rig.revision}, {"differences", differences}});
  } else if (differences.empty()) {
    fmt::print("The file matches revision {} of the rig.\n", diff.target.rig.revision);
  }
}

Result<ExitStatus> run_rig_export(const RigChangeArguments& arguments) {
  const auto config = load_current_config(arguments.cluster_directory);
  if (!config) return tl::unexpected(config.error());
  const auto text = export_rig_file(*config);
  if (!text) return report_failure(text.error().message);
  fmt::print("{}", *text);
  check_system_call(std::fflush(stdout), "cannot write to standard output");
  return ExitStatus::kSuccess;
}

Result<ExitStatus> run_rig_diff(const RigChangeArguments& arguments, bool applies) {
  const auto config = load_current_config(arguments.cluster_directory);
  if (!config) return tl::unexpected(config.error());
  const auto plan =
      read_rig_file(arguments.rig_path, config->cluster_id, RigFileUse::kRunningCluster);
  if (!plan) return tl::unexpected(plan.error());
  const auto running = fetch_running_config(*config);
  if (!running) return report_failure(running.error().message);
  const auto diff = compare_rig(*running, *plan);
  if (!diff) return report_failure(diff.error().message);
  print_differences(*diff, arguments.json);
  if (!applies) return to_exit_status(!diff->has_kind(kUnsupportedKind));
  const auto print_line = [](const std::string& line) {
    fmt::print("{}\n", line);
    std::ignore = std::fflush(stdout);
  };
  std::ignore = std::fflush(stdout);
  const auto result = apply_rig(*running, *plan, *diff, arguments.restarts_sink, print_line);
  return result ? ExitStatus::kSuccess : report_failure(result.error().message);
}

}  // namespace

void add_rig_change_commands(CLI::App& rig) {
  auto arguments = std::make_shared<RigChangeArguments>();
  add_cluster_option(add_command(rig, "export", "Print the rig file of a running cluster",
                                 [arguments] { return run_rig_export(*arguments); }),
                     arguments->cluster_directory);
  CLI::App& diff = add_command(rig, "diff", "Compare a running cluster with a rig file",
                               [arguments] { return run_rig_diff(*arguments, false); });
  CLI::App& apply = add_command(rig, "apply", "Change a running cluster to match a rig file",
                                [arguments] { return run_rig_diff(*arguments, true); });
  for (CLI::App* command : {&diff, &apply}) {
    command->add_option("FILE", arguments->rig_path, "Rig file")->type_name("")->required();
    add_cluster_option(*command, arguments->cluster_directory);
  }
  add_json_flag(diff, arguments->json);
  apply.add_flag("--restart-sink", arguments->restarts_sink,
                 "Permit a restart of a sink without a partner, which blanks every surface");
  apply.footer("If it is interrupted, run it again.");
}

}  // namespace cuelock
