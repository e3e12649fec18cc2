#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <memory>

#include "api/surface_json.h"
#include "cli/commands.h"
#include "config/endpoints.h"
#include "maintenance/maintenance_client.h"

namespace cuelock {
namespace {

struct NodesArguments {
  std::filesystem::path directory;
  bool json = false;
};

void print_nodes_json(const ClusterConfig& config) {
  boost::json::array nodes;
  for (const NodeConfig& node : config.nodes) {
    if (config.rig.is_absent(node.id)) continue;
    boost::json::object object{{"name", node.name},
                               {"role", get_role_name(node.role)},
                               {"host", node.host},
                               {"hosts", boost::json::value_from(node.list_hosts())},
                               {"cluster_port", node.cluster_port},
                               {"data_directory", node.data_directory.string()}};
    if (node.role == Role::kPlayer) {
      object["surface"] = config.rig.surfaces.at(config.rig.get_surface(node.id).value).name;
      object["media_directory"] = node.media_directory.string();
    } else {
      object["marker_path"] = node.marker_path.string();
      object["http_url"] = node.get_http_url();
      object["http_urls"] = boost::json::value_from(node.list_http_urls());
    }
    object["rack"] = node.rack.empty() ? boost::json::value() : boost::json::value(node.rack);
    if (node.role == Role::kSink) {
      const SurfaceSet surfaces = config.rig.get_pair_surfaces(config.rig.get_pair(node.id)) &
                                  config.rig.get_surfaces(SurfaceState::kPresent);
      object["surfaces"] = encode_surfaces(surfaces.to_vector(), config.rig);
    }
    if (node.role == Role::kVoter) object["osc_port"] = node.osc_port;
    if (const auto spare = get_assigned_endpoint(config, config.hosts, node.id); spare != node.id) {
      object["spare"] = config.get_node(spare).name;
    }
    nodes.push_back(std::move(object));
  }
  print_json(nodes);
}

std::string format_node_hosts(const NodeConfig& node) {
  return fmt::to_string(fmt::join(node.list_hosts(), ","));
}

void print_nodes_table(const ClusterConfig& config) {
  std::size_t name_width = 0;
  std::size_t host_width = 0;
  for (const NodeConfig& node : config.nodes) {
    name_width = std::max(name_width, node.name.size());
    host_width = std::max(host_width, format_node_hosts(node).size());
  }
  const auto print_row = [&](std::string_view name, std::string_view role, std::string_view host,
                             std::string_view url) {
    fmt::print("{:{}}  {:6}  {:{}}  {}\n", name, name_width, role, host, host_width, url);
  };
  print_row("NAME", "ROLE", "HOST", "HTTP");
  for (const NodeConfig& node : config.nodes) {
    if (config.rig.is_absent(node.id)) continue;
    print_row(node.name, get_role_name(node.role), format_node_hosts(node),
              node.role == Role::kPlayer ? "-" : node.get_http_url());
  }
  for (const NodeConfig& spare : config.spares) {
    const auto node = config.hosts.find_node(spare.name);
    fmt::print("Spare {} at {} {}.\n", spare.name, format_node_hosts(spare),
               node ? "runs " + config.get_node(*node).name : "is idle");
  }
}

Result<ExitStatus> run_nodes(const NodesArguments& arguments) {
  auto config = load_cluster_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  // After a restore from backups, an operator's cache can be ahead of the cluster.
  if (config->profile == DirectoryProfile::kOperator && config->hosts.get_revision() > 0)
    refresh_host_table(*config);
  if (arguments.json) {
    print_nodes_json(*config);
  } else {
    print_nodes_table(*config);
  }
  return ExitStatus::kSuccess;
}

}  // namespace

void add_nodes_command(CLI::App& program) {
  auto arguments = std::make_shared<NodesArguments>();
  CLI::App& command = add_command(program, "nodes", "List the nodes and their addresses",
                                  [arguments] { return run_nodes(*arguments); });
  command.footer("It needs no running node, so it also checks cluster.toml after an edit.");
  add_directory_argument(command, arguments->directory);
  add_json_flag(command, arguments->json);
}

}  // namespace cuelock
