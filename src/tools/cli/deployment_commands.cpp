// rig, replace, restart and collect.

#include "cli/deployment_commands.h"

#include <fmt/format.h>

#include <boost/json/value_from.hpp>

#include "cli/commands.h"
#include "config/endpoints.h"
#include "config/initialize_cluster.h"
#include "deploy/generate_rig.h"
#include "deploy/replace_node.h"
#include "deploy/rolling_restart.h"
#include "maintenance/maintenance_client.h"

namespace cuelock {
namespace {

struct DeploymentArguments {
  std::filesystem::path cluster_directory;
  std::filesystem::path rig_path;
  std::filesystem::path output_directory;
  std::vector<std::string> names;
  std::string spare;
  bool restore = false;
  bool all = false;
  bool latest = false;
  bool json = false;
};

void print_progress(const std::string& line) {
  fmt::print("{}\n", line);
  std::ignore = std::fflush(stdout);
}

/// An error is a refusal by the cluster, not bad input.
ExitStatus report_outcome(const Result<>& result) {
  if (!result) print_error(result.error().message);
  return to_exit_status(result.has_value());
}

ExitStatus print_plan(const RigPlan& plan, bool json) {
  if (json) {
    boost::json::array hosts;
    for (const auto& [name, host] : plan.hosts) {
      hosts.push_back(boost::json::object{{"name", name},
                                          {"address", host.address},
                                          {"rack", host.rack},
                                          {"processes", boost::json::value_from(host.endpoints)}});
    }
    print_json(boost::json::object{{"hosts", hosts},
                                   {"accepted_risks", boost::json::value_from(plan.risks)}});
    return ExitStatus::kSuccess;
  }
  constexpr std::string_view kRowFormat = "{:15} {:15} {:10} {}\n";
  fmt::print(kRowFormat, "HOST", "ADDRESS", "RACK", "PROCESSES");
  for (const auto& [name, host] : plan.hosts) {
    fmt::print(kRowFormat, name, host.address, host.rack, fmt::join(host.endpoints, " "));
  }
  for (const std::string& risk : plan.risks) fmt::print("Accepted risk: {}.\n", risk);
  return ExitStatus::kSuccess;
}

Result<ExitStatus> run_replace(const DeploymentArguments& arguments) {
  if (arguments.spare.empty() && !arguments.restore) {
    return make_error("replace needs --with SPARE or --restore");
  }
  const auto config = load_current_config(arguments.cluster_directory);
  if (!config) return tl::unexpected(config.error());
  const auto node = config->find_node(arguments.names.front());
  if (!node) return make_error("no node is named {:?}", arguments.names.front());
  const auto spare = std::ranges::find(config->spares, arguments.spare, &NodeConfig::name);
  if (!arguments.restore && spare == config->spares.end()) {
    return make_error("no spare is named {:?}; `cuelock nodes` lists the spares", arguments.spare);
  }
  return report_outcome(
      replace_node(*config, *node, arguments.restore ? *node : spare->id, print_progress));
}

Result<ExitStatus> run_restart(const DeploymentArguments& arguments) {
  if (arguments.names.empty() && !arguments.all) return make_error("restart needs NAME or --all");
  const auto config = load_current_config(arguments.cluster_directory);
  if (!config) return tl::unexpected(config.error());
  const auto runs_only_sink = [&](NodeId endpoint) {
    const auto node = find_assigned_node(*config, config->hosts, endpoint);
    return node && config->rig.is_sink(*node) && !config->rig.has_sink_pairs();
  };
  std::vector<NodeId> endpoints;
  for (const std::string& name : arguments.names) {
    const auto named = find_endpoint(*config, name);
    if (!named) return make_error("no node or spare is named {:?}", name);
    endpoints.push_back(get_assigned_endpoint(*config, config->hosts, named->id));
    if (runs_only_sink(endpoints.back())) {
      return make_error(
          "restarting the sink blanks every surface; restart its service between shows");
    }
  }
  for (const NodeConfig& endpoint : list_endpoints(*config)) {
    const bool is_replaced =
        get_assigned_endpoint(*config, config->hosts, endpoint.id) != endpoint.id;
    if (arguments.all && !runs_only_sink(endpoint.id) && !is_replaced &&
        !config->rig.is_absent(endpoint.id))
      endpoints.push_back(endpoint.id);
  }
  return report_outcome(restart_endpoints(*config, endpoints, print_progress));
}

Result<ExitStatus> run_collect(const DeploymentArguments& arguments) {
  const auto config = load_current_config(arguments.cluster_directory);
  if (!config) return tl::unexpected(config.error());
  const auto scope =
      arguments.latest ? CollectionScope::kLatestPerformance : CollectionScope::kAllPerformances;
  return report_collection(collect_logs(*config, arguments.output_directory, {}, scope),
                           arguments.output_directory);
}

}  // namespace

ExitStatus report_collection(const Result<std::vector<CollectedNode>>& nodes,
                             const std::filesystem::path& output_directory) {
  if (!nodes) return report_outcome(tl::unexpected(nodes.error()));
  ExitStatus status = ExitStatus::kSuccess;
  for (const auto& [name, byte_count, is_former_host] : *nodes) {
    if (byte_count) {
      fmt::print("{:8} {} bytes\n", name, *byte_count);
    } else if (is_former_host) {
      fmt::print(
          "The sink was replaced, and no reachable host has {}; deployment.md says how to add "
          "them.\n",
          byte_count.error().message);
    } else {
      status = report_outcome(make_error("the copy lacks {}", byte_count.error().message));
    }
  }
  fmt::print("Check the copy with: cuelock verify {}\n", output_directory.string());
  return status;
}

void add_rig_command(CLI::App& program) {
  auto arguments = std::make_shared<DeploymentArguments>();
  const auto print_result = [arguments](const RigPlan& plan) {
    return print_plan(plan, arguments->json);
  };
  CLI::App& rig = *program.add_subcommand("rig", "Deploy a rig file, or change a running cluster");
  rig.require_subcommand(1)->footer("Example: cuelock rig generate rig.toml hosts");
  CLI::App& check = add_command(rig, "check", "Check a rig file and list its hosts", [=] {
    return read_rig_file(arguments->rig_path, generate_cluster_id()).map(print_result);
  });
  CLI::App& generate = add_command(
      rig, "generate", "Write OUTPUT/HOST for each host, OUTPUT/operator and a playbook", [=] {
        const auto check_running_cluster = [](const std::filesystem::path& directory) {
          return load_current_config(directory).and_then(check_moved_nodes);
        };
        return generate_rig(arguments->rig_path, arguments->output_directory,
                            arguments->cluster_directory, check_running_cluster)
            .map(print_result);
      });
  for (CLI::App* command : {&check, &generate}) {
    command->add_option("FILE", arguments->rig_path, "Rig file")->type_name("")->required();
    add_json_flag(*command, arguments->json);
  }
  generate.add_option("OUTPUT", arguments->output_directory, "A missing or empty directory")
      ->type_name("")
      ->required();
  generate
      .add_option("--keys-from", arguments->cluster_directory,
                  "Update the cluster to which this directory of a voter's host belongs")
      ->type_name("DIR")
      ->check(CLI::Validator(CLI::ExistingDirectory).description(""));
  add_rig_change_commands(rig);
}

void add_replace_command(CLI::App& program) {
  auto arguments = std::make_shared<DeploymentArguments>();
  CLI::App& command = add_command(program, "replace", "Move a node to a spare host, or back",
                                  [arguments] { return run_replace(*arguments); });
  command.footer(
      "The old host is shut out, also if it returns.\n\nExample: cuelock replace voter-1 --with "
      "spare-0");
  command.add_option("NAME", arguments->names, "Node name")->type_name("")->expected(1)->required();
  CLI::Option* spare =
      command.add_option("--with", arguments->spare, "A running, idle spare")->type_name("SPARE");
  command.add_flag("--restore", arguments->restore, "Move it back to its own host")
      ->excludes(spare);
  add_cluster_option(command, arguments->cluster_directory);
}

void add_restart_command(CLI::App& program) {
  auto arguments = std::make_shared<DeploymentArguments>();
  CLI::App& command =
      add_command(program, "restart", "Restart nodes one at a time, with no blank tick",
                  [arguments] { return run_restart(*arguments); });
  CLI::Option* names =
      command.add_option("NAME", arguments->names, "Nodes or spares")->type_name("");
  command
      .add_flag("--all", arguments->all, "Every node and spare, except a sink without a partner")
      ->excludes(names);
  add_cluster_option(command, arguments->cluster_directory);
}

void add_collect_command(CLI::App& program) {
  auto arguments = std::make_shared<DeploymentArguments>();
  CLI::App& command =
      add_command(program, "collect", "Copy the logs of a running cluster, for verify and report",
                  [arguments] { return run_collect(*arguments); });
  command.add_option("OUTPUT", arguments->output_directory, "A missing or empty directory")
      ->type_name("")
      ->required();
  command.add_flag("--latest", arguments->latest,
                   "Copy the frame logs of only the running or last performance");
  add_cluster_option(command, arguments->cluster_directory);
}

}  // namespace cuelock
