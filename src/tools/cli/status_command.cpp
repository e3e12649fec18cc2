#include <unistd.h>

#include <boost/json/serialize.hpp>

#include "cli/commands.h"
#include "client/cluster_client.h"
#include "client/text_format.h"
#include "config/client_config.h"
#include "system/notifier.h"

namespace cuelock {
namespace {

constexpr int kMaxTimeoutSeconds = 86'400;
constexpr Duration kWatchInterval = 500ms;

struct StatusArguments {
  std::filesystem::path directory;
  bool json = false;
  bool watch = false;
  bool layers = false;
  std::string node_name;
  std::string wait_condition;
  int timeout_seconds = 30;
};

Result<NodeStatus> fetch_status(const ClusterClient& client, std::optional<NodeId> node,
                                const StatusArguments& arguments) {
  if (node) return client.fetch_status(*node);
  if (arguments.wait_condition.empty()) return client.fetch_status();
  return client.wait_until(
      arguments.wait_condition == "ready" ? &ClusterStatus::ready : &ClusterStatus::redundant,
      std::chrono::seconds(arguments.timeout_seconds));
}

Result<std::string> fetch_status_text(const ClusterClient& client, std::optional<NodeId> node,
                                      const StatusArguments& arguments, const Rig& rig) {
  if (arguments.layers) {
    return client.fetch_layers().map([&](const boost::json::value& json) {
      return arguments.json ? serialize(json) + "\n" : format_layers(json, rig);
    });
  }
  return fetch_status(client, node, arguments).map([&](const NodeStatus& status) {
    return arguments.json ? serialize(status.json) + "\n" : format_status(status, rig);
  });
}

ExitStatus print_status(const Result<std::string>& text, const StatusArguments& arguments) {
  constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";
  if (arguments.watch && !arguments.json && ::isatty(STDOUT_FILENO) != 0) fmt::print(kClearScreen);
  if (text) fmt::print("{}", *text);
  std::fflush(stdout);
  if (text) return ExitStatus::kSuccess;
  return report_failure(text.error().message);
}

Result<ExitStatus> run_status(const StatusArguments& arguments) {
  const auto config = load_client_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const auto& rig = config->rig;
  const auto node = config->find_node(arguments.node_name);
  if (!arguments.node_name.empty() && (!node || rig.get_role(*node) == Role::kPlayer)) {
    return make_error("--node is \"{}\"; it must be sink{}, or voter-0 to voter-{}",
                      arguments.node_name,
                      rig.has_sink_pairs() ? fmt::format(" to sink-{}", rig.sink_count - 1) : "",
                      rig.voter_count - 1);
  }
  if (arguments.wait_condition == "redundant" && rig.voter_count == 1) {
    return report_failure("a cluster with 1 voter is never redundant; use --wait ready");
  }
  const ClusterClient client(*config);
  if (!arguments.watch)
    return print_status(fetch_status_text(client, node, arguments, rig), arguments);
  const TerminationSignal termination;
  do {
    print_status(fetch_status_text(client, node, arguments, rig), arguments);
  } while (!termination.wait_for(kWatchInterval));
  return ExitStatus::kSuccess;
}

}  // namespace

void add_status_command(CLI::App& program) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = add_command(program, "status", "Show the leader, the surfaces and any alarms",
                                  [arguments] { return run_status(*arguments); });
  add_directory_argument(command, arguments->directory);
  add_json_flag(command, arguments->json);
  command.add_option("--node", arguments->node_name, "Ask this voter or sink")->type_name("NAME");
  command.add_option("--wait", arguments->wait_condition, "First wait for this condition")
      ->check(CLI::IsMember({"ready", "redundant"}))
      ->excludes("--node");
  command.add_option("--timeout", arguments->timeout_seconds, "Seconds after which --wait fails")
      ->check(CLI::Range(0, kMaxTimeoutSeconds))
      ->capture_default_str()
      ->needs("--wait");
  command.add_flag("--watch", arguments->watch, "Repeat twice a second until interrupted")
      ->excludes("--wait");
  command.add_flag("--layers", arguments->layers, "Show what each layer plays instead")
      ->excludes("--wait", "--node");
  command.footer(R"(Examples:
  cuelock status --cluster rig
  cuelock status --watch
  cuelock status --layers --watch
  cuelock status --node sink --json
  cuelock status --wait redundant --timeout 10)");
}

}  // namespace cuelock
