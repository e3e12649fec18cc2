#include "cli/up_command.h"

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <memory>

#include "cli/commands.h"

namespace cuelock {
namespace {

constexpr Duration kExitPollInterval = 100ms;

void print_started_nodes(const LocalCluster& cluster, std::span<const NodeId> nodes) {
  const ClusterConfig& config = cluster.get_config();
  fmt::print("Started {} of {} nodes, with logs in {}\n", nodes.size(),
             config.nodes.size() + config.spares.size(),
             cluster.get_log_path(nodes.front()).parent_path().string());
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kPlayer) fmt::print("  {:8} {}\n", node.name, node.get_http_url());
  }
  fmt::print("Console: {}\n  Its token is in {}\n",
             format_console_url(config, config.operator_token),
             (config.directory / "operator.token").string());
  fmt::print("Press Ctrl-C to stop them.\n");
  std::ignore = std::fflush(stdout);
}

Result<ExitStatus> run_up(const std::filesystem::path& directory) {
  const auto config = load_cluster_config(directory);
  if (!config) return tl::unexpected(config.error());
  const auto nodes = config->list_local_nodes();
  if (!nodes) return tl::unexpected(nodes.error());

  // Reporting a node's exit to a closed pipe must not end the other nodes.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  const TerminationSignal termination;
  LocalCluster cluster(*config);
  return supervise_nodes(cluster, *nodes, termination);
}

}  // namespace

std::string format_console_url(const ClusterConfig& config, std::string_view token) {
  const auto url = config.nodes.front().get_http_url() + "/";
  return ::isatty(STDOUT_FILENO) == 1 ? fmt::format("{}#token={}", url, token) : url;
}

ExitStatus supervise_nodes(LocalCluster& cluster, const std::vector<NodeId>& nodes,
                           const TerminationSignal& termination) {
  const ClusterConfig& config = cluster.get_config();
  cluster.start_nodes(nodes);
  print_started_nodes(cluster, nodes);

  std::size_t running_count = nodes.size();
  while (!termination.wait_for(kExitPollInterval)) {
    for (const auto& [node, description] : cluster.reap_exited_nodes()) {
      print_error(fmt::format("{0} {1}; see {2}. Restart it with: cuelock node {3} {0}",
                              config.get_node(node).name, description,
                              cluster.get_log_path(node).string(), config.directory.string()));
      --running_count;
    }
    if (running_count == 0) return ExitStatus::kFailure;
  }
  return ExitStatus::kSuccess;
}

void add_up_command(CLI::App& program) {
  auto directory = std::make_shared<std::filesystem::path>();
  CLI::App& command = add_command(program, "up", "Run every node whose host is this machine",
                                  [directory] { return run_up(*directory); });
  command.footer(
      "Each node is a child process that logs to DIR/logs/NAME.log. A node that ends is reported\n"
      "and not restarted. SIGINT, SIGTERM or SIGHUP stops all nodes, the sink first.");
  add_directory_argument(command, *directory);
}

}  // namespace cuelock
