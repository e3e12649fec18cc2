#include <memory>

#include "cli/commands.h"
#include "config/cluster_config.h"
#include "daemon/daemon.h"

namespace cuelock {
namespace {

struct NodeArguments {
  std::filesystem::path directory;
  std::string name;
};

Result<ExitStatus> run_named_node(const NodeArguments& arguments) {
  const auto config = load_cluster_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const auto node = config->find_node(arguments.name);
  if (!node) {
    return make_error("no node is named \"{}\"; list the names with: cuelock nodes {}",
                      arguments.name, arguments.directory.string());
  }
  return run_node(*config, *node).map([] { return ExitStatus::kSuccess; });
}

}  // namespace

void add_node_command(CLI::App& program) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = add_command(program, "node", "Run one node in the foreground",
                                  [arguments] { return run_named_node(*arguments); });
  command.footer("The node logs to standard error and runs until SIGINT or SIGTERM.");
  add_directory_argument(command, arguments->directory);
  command.add_option("NAME", arguments->name, "Node name, such as voter-0, sink or surface-0-a")
      ->type_name("")
      ->required();
}

}  // namespace cuelock
