#include "cli/up_command.h"

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <memory>

#include "cli/commands.h"
#include "config/endpoint_resolver.h"
#include "config/endpoints.h"
#include "deploy/generate_rig.h"
#include "system/files.h"
#include "system/socket.h"

namespace cuelock {
namespace {

constexpr Duration kExitPollInterval = 100ms;

void print_started_nodes(const LocalCluster& cluster, std::span<const NodeId> nodes) {
  const ClusterConfig& config = cluster.get_config();
  fmt::print("Started {} of {} nodes, with logs in {}\n", nodes.size(), config.get_endpoint_count(),
             cluster.get_log_path(nodes.front()).parent_path().string());
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kPlayer) fmt::print("  {:8} {}\n", node.name, node.get_http_url());
  }
  if (!config.operator_token.empty()) {
    fmt::print("Console: {}\n  Its token is in {}\n",
               format_console_url(config, config.operator_token),
               (config.directory / "operator.token").string());
  }
  fmt::print("After a restart of the whole rig, the outputs are muted until `cuelock restore`.\n");
  fmt::print("Stop the nodes with Ctrl-C or `kill {}`.\n", ::getpid());
  std::ignore = std::fflush(stdout);
}

/// Several generated directories may have addresses of this machine, so `units` takes precedence.
Result<std::vector<NodeId>> list_directory_nodes(const ClusterConfig& config,
                                                 const EndpointResolver& resolver) {
  if (config.profile == DirectoryProfile::kOperator ||
      config.profile == DirectoryProfile::kArchive) {
    return make_error("{} runs no node; pass the directory of a host", config.directory.string());
  }
  const auto path = config.directory / kUnitsFileName;
  const bool has_units = std::filesystem::exists(path);
  const auto units = has_units ? read_file(path) : std::string();
  if (!units) return tl::unexpected(units.error());
  std::vector<NodeId> nodes;
  for (const NodeConfig& endpoint : list_endpoints(config)) {
    if (has_units && units->find(fmt::format(
                         "@{}.service", config.get_process_name(endpoint.id))) == std::string::npos)
      continue;
    const auto is_local = resolver.is_local_endpoint(endpoint);
    if (!is_local) print_error(fmt::format("{}: {}", endpoint.name, is_local.error().message));
    // A node waits for its own name.
    if (is_local.value_or(has_units)) nodes.push_back(endpoint.id);
  }
  if (!nodes.empty()) return nodes;
  return make_error("no node in {} has a host that is an address of this machine",
                    (has_units ? path : config.directory).string());
}

bool is_udp_address_in_use(const sockaddr_in& address) {
  try {
    bind_socket(open_socket(SOCK_DGRAM).get(), address);
    return false;
  } catch (const std::system_error& error) {
    return error.code() == std::errc::address_in_use;
  }
}

Result<ExitStatus> run_up(const std::filesystem::path& directory) {
  const auto config = load_cluster_config(directory);
  if (!config) return tl::unexpected(config.error());
  const EndpointResolver resolver(*config);
  auto nodes = list_directory_nodes(*config, resolver);
  if (!nodes) return tl::unexpected(nodes.error());
  const auto running_count = std::erase_if(
      *nodes, [&](NodeId node) { return is_udp_address_in_use(resolver.get_address(node)); });
  if (running_count > 0) {
    print_error(fmt::format("{} of {} nodes are already running: their cluster_port is in use",
                            running_count, running_count + nodes->size()));
  }
  if (nodes->empty()) return ExitStatus::kFailure;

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
  bool is_shut_down = false;
  while (!termination.wait_for(kExitPollInterval)) {
    for (const auto& [node, description, exit_status] : cluster.reap_exited_nodes()) {
      --running_count;
      is_shut_down = exit_status == static_cast<int>(ExitStatus::kShutDown);
      if (is_shut_down) continue;
      print_error(fmt::format("{0} {1}; see {2}. Restart it with: cuelock node {3} {0}",
                              config.get_node(node).name, description,
                              cluster.get_log_path(node).string(), config.directory.string()));
    }
    if (running_count == 0) return to_exit_status(is_shut_down);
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
