#include "deploy/replace_node.h"

#include "config/endpoints.h"
#include "consensus/quorum.h"
#include "maintenance/maintenance_client.h"

namespace cuelock {
namespace {

constexpr Duration kCommitTimeout = 10s;
/// A host that has just returned needs an announcement to learn that it was replaced.
constexpr Duration kIdleTimeout = 2s;

Result<> check_idle(const ClusterConfig& config, NodeId endpoint) {
  const std::string& name = get_endpoint(config, endpoint).name;
  if (const auto node = find_assigned_node(config, config.hosts, endpoint)) {
    return make_error("{} already runs {}", name, config.get_node(*node).name);
  }
  Result<EndpointState> state;
  const auto is_settled = [&] {
    state = MaintenanceClient(config, endpoint).get_state();
    return !state || !state->node;
  };
  if (!poll_until(is_settled, kIdleTimeout)) {
    return make_error("{} gets no datagrams from the voters; run `cuelock preflight`", name);
  }
  if (!state) return make_error("the new host must be running: {}", state.error().message);
  return {};
}

/// The leader appends only the next generation, so repeating the proposal to each new leader
/// assigns the node at most once.
Result<HostTable> commit_assignment(const ClusterConfig& config, const HostAssignment& assignment,
                                    NodeId endpoint) {
  const ClusterClient client(config);
  HostTable hosts;
  const auto is_committed = [&] {
    if (const auto status = client.fetch_status(); status && status->leader) {
      std::ignore = MaintenanceClient::create_for_node(config, *status->leader)
                        .propose_assignment(assignment);
    }
    hosts = fetch_host_table(config, {&endpoint, 1}, kMaintenanceConnectTimeout);
    return hosts.get_assignment(assignment.node).generation >= assignment.generation;
  };
  if (!poll_until(is_committed, kCommitTimeout)) {
    return make_error("the replacement is unconfirmed after {} s; run this command again",
                      kCommitTimeout / 1s);
  }
  if (hosts.get_assignment(assignment.node) != assignment) {
    return make_error("another operator has just moved {}; see `cuelock nodes`",
                      config.get_node(assignment.node).name);
  }
  return hosts;
}

Result<HostTable> assign_node(const ClusterConfig& config, NodeId node, NodeId endpoint) {
  const HostAssignment assignment{node, config.hosts.get_assignment(node).generation + 1,
                                  endpoint == node ? "" : config.get_node(endpoint).name};
  if (assignment.generation > kMaxHostGeneration) {
    return make_error("{} has been moved {} times, which is the limit; generate a new cluster",
                      config.get_node(node).name, kMaxHostGeneration);
  }
  return check_idle(config, endpoint)
      .and_then([&] { return ClusterClient(config).fetch_status(); })
      .and_then([&](const auto& status) { return check_replaceable(config.rig, status, node); })
      .and_then([&] { return commit_assignment(config, assignment, endpoint); });
}

}  // namespace

Result<> check_replaceable(const Rig& rig, const ClusterStatus& status, NodeId node) {
  const std::string name = rig.get_node_name(node);
  if (!status.leader) {
    return make_error("a replacement is logged, so it needs a leader; see `cuelock status`");
  }
  if (!has_majority_without(rig, status.healthy_voters, node)) {
    return make_error("a majority of the voters, not counting {}, must be healthy to readmit it",
                      name);
  }
  if (node == rig.get_sink() && status.presenting) {
    return make_error("the sink is presenting, and moving it blanks every surface; stop it first");
  }
  if (rig.get_role(node) != Role::kPlayer) return {};
  const SurfaceStatus& surface = status.surfaces.at(rig.get_surface(node).value);
  if (surface.on_air == node && !surface.standby) {
    return make_error("{} is on air without a standby; did you mean {}?", name,
                      rig.get_node_name(rig.get_partner(node)));
  }
  return {};
}

Result<> replace_node(ClusterConfig config, NodeId node, NodeId endpoint,
                      const ProgressHandler& report_progress) {
  if (config.tls && config.rig.get_role(node) != Role::kPlayer) {
    if (const auto result = check_tls_files(config, endpoint); !result) {
      return make_error("{} cannot serve HTTPS: {}", get_endpoint(config, endpoint).name,
                        result.error().message);
    }
  }
  if (find_assigned_node(config, config.hosts, endpoint) != node) {
    const auto hosts = assign_node(config, node, endpoint);
    if (!hosts) return tl::unexpected(hosts.error());
    apply_host_table(config, *hosts);
  }
  const NodeConfig& moved = config.get_node(node);
  report_progress(fmt::format("{} is assigned to {}.", moved.name, moved.host));
  return wait_until_in_service(ClusterClient(config), config.rig, node).map([&] {
    report_progress(fmt::format("{} is in service.", moved.name));
  });
}

}  // namespace cuelock
