#include <memory>

#include "cli/commands.h"
#include "config/client_config.h"
#include "config/endpoints.h"
#include "daemon/daemon.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

struct NodeArguments {
  std::filesystem::path directory;
  std::string name;
};

Result<ExitStatus> run_named_node(const NodeArguments& arguments) {
  auto config = load_client_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const auto node = find_endpoint(*config, arguments.name);
  if (!node) {
    return make_error("no node is named \"{}\"; list the names with: cuelock nodes {}",
                      arguments.name, arguments.directory.string());
  }
  apply_host_table(*config, load_endpoint_host_table(*config, node->id));
  // Read now: after an upgrade, the link names the deleted file.
  const auto program = std::filesystem::read_symlink("/proc/self/exe");
  return run_endpoint(*config, *node).map([&](StopReason reason) {
    if (reason == StopReason::kRestartRequest) {
      check_system_call(::execl(program.c_str(), program.c_str(), "node", config->directory.c_str(),
                                arguments.name.c_str(), nullptr),
                        "execl");
    }
    return reason == StopReason::kShutdownRequest ? ExitStatus::kShutDown : ExitStatus::kSuccess;
  });
}

}  // namespace

void add_node_command(CLI::App& program) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = add_command(program, "node", "Run one node in the foreground",
                                  [arguments] { return run_named_node(*arguments); });
  command.footer(
      "The node logs to standard error and runs until SIGINT or SIGTERM.\n"
      "After `cuelock shutdown`, its exit status is 3.");
  add_required_directory_argument(command, arguments->directory);
  command
      .add_option("NAME", arguments->name,
                  "A node or a spare, such as voter-0, sink or surface-0-a")
      ->type_name("")
      ->required();
}

}  // namespace cuelock
