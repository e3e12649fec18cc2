#include "deploy/replace_node.h"

#include "config/endpoints.h"
#include "maintenance/maintenance_client.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr Duration kCommitTimeout = 10s;
/// A host that has just returned needs an announcement to learn that it was replaced.
constexpr Duration kIdleTimeout = 2s;
/// A status describes one tick, which a stall of a host may have blanked.
constexpr Duration kMinDarkDuration = 1s;

Result<> check_idle(const ClusterConfig& config, NodeId endpoint) {
  const std::string& name = get_endpoint(config, endpoint).name;
  if (const auto node = find_assigned_node(config, config.hosts, endpoint)) {
    return make_error("{} already runs {}", name, config.get_node(*node).name);
  }
  Result<EndpointState> state;
  // A host does not answer while it changes from running a node to idle, so an error is not final.
  const auto is_idle = [&] {
    state = MaintenanceClient(config, endpoint).get_state();
    return state && !state->node;
  };
  if (poll_until(is_idle, kIdleTimeout)) return {};
  if (!state) return make_error("the new host must be running: {}", state.error().message);
  return make_error("{} gets no datagrams from the voters; run `cuelock preflight`", name);
}

/// The first status, of the sinks and then of `healthy_voters`, that satisfies `condition`. A voter
/// without a link to the sink reports no presentation, although the others relay for it.
std::optional<NodeStatus> find_status(const ClusterClient& client, const Rig& rig,
                                      VoterSet healthy_voters, const auto& condition) {
  auto sources = rig.list_nodes(Role::kVoter);
  std::erase_if(sources, [&](NodeId voter) { return !healthy_voters[voter.value]; });
  std::ranges::copy(rig.list_sinks(), std::inserter(sources, sources.begin()));
  for (const NodeId source : sources) {
    if (auto status = client.fetch_status(source); status && condition(*status)) return *status;
  }
  return std::nullopt;
}

/// A sink that is cut off from the voters gets no cues, so it may be replaced while it presents.
bool is_sink_connected(const ClusterClient& client, const Rig& rig, VoterSet healthy_voters) {
  bool hears_leader = false;
  std::size_t answer_count = 0;
  const auto is_heard_by_voter = [&](const ClusterStatus& status) {
    const bool is_in_use = status.presenting && status.leader;
    if (!status.recovery_state) {
      hears_leader = is_in_use;
      return false;
    }
    ++answer_count;
    return is_in_use;
  };
  if (find_status(client, rig, healthy_voters, is_heard_by_voter)) return true;
  // A sink that cannot send hears the leader too, so that counts only for a voter without an
  // answer.
  return hears_leader && answer_count < healthy_voters.count();
}

/// The assignment shuts out a healthy voter, so its successor must be able to take over the vote.
Result<> check_successor(const ClusterConfig& config, NodeId node, NodeId endpoint,
                         const HostInspection& inspection, VoterSet healthy_voters) {
  const auto refuse = [&](const std::string& problem) {
    return make_error("{} is healthy, and {} {}; run `cuelock preflight`",
                      config.get_node(node).name, get_endpoint(config, endpoint).name, problem);
  };
  if (!inspection.disk_error.empty()) return refuse("cannot write: " + inspection.disk_error);
  for (const std::filesystem::path path : inspection.foreign_directories) {
    if (path.stem() == config.get_node(node).name)
      return refuse("has data of another cluster in " + path.string());
  }
  // An answer on either network suffices.
  std::map<std::string, std::int64_t> answer_counts;
  for (const LinkMeasurement& link : inspection.links)
    answer_counts[link.peer] += link.sent_count - link.lost_count;
  for (const auto& [name, answer_count] : answer_counts) {
    const auto peer = config.find_node(name);
    if (peer && peer != node && config.rig.get_role(*peer) == Role::kVoter &&
        healthy_voters[peer->value] && answer_count == 0)
      return refuse("exchanges no datagrams with " + name);
  }
  return {};
}

/// Empty unless `node` is a healthy voter: the probes of a dead one would delay its replacement.
Result<HostInspection> inspect_successor(const ClusterClient& client, const ClusterConfig& config,
                                         NodeId node, NodeId endpoint) {
  if (config.rig.get_role(node) != Role::kVoter) return {};
  const auto status = client.fetch_status();
  if (!status || !status->healthy_voters[node.value]) return {};
  return MaintenanceClient(config, endpoint).inspect_host();
}

/// The leader appends only a later generation, so repeating the proposal to each new leader
/// assigns the node at most once.
/// The first proposal goes straight to `leader`, because the checks age while a leader is sought.
Result<HostTable> commit_assignment(const ClusterClient& client, const ClusterConfig& config,
                                    const HostAssignment& assignment, NodeId endpoint,
                                    std::optional<NodeId> leader) {
  HostTable hosts;
  const auto is_committed = [&] {
    if (!leader) {
      if (const auto status = client.fetch_status()) leader = status->leader;
    }
    if (const auto receiver = std::exchange(leader, std::nullopt)) {
      std::ignore =
          MaintenanceClient::create_for_node(config, *receiver).propose_assignment(assignment);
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
  if (const auto result = check_idle(config, endpoint); !result)
    return tl::unexpected(result.error());
  if (const auto result = check_release(config, endpoint); !result)
    return make_error("{}; install one package everywhere", result.error().message);
  const LocalTime start = read_monotonic_clock();
  const ClusterClient client(config);
  const auto inspection = inspect_successor(client, config, node, endpoint);
  if (!inspection) return tl::unexpected(inspection.error());
  // The stage is dark while the only sink is replaced, so only check_replaceable waits then.
  if (!config.rig.is_sink(node) || config.rig.has_sink_pairs())
    wait_for_failure_detection(read_monotonic_clock() - start);
  const auto status = wait_for_majority_without(client, config.rig, node);
  if (!status) return tl::unexpected(status.error());
  if (const auto result =
          check_successor(config, node, endpoint, *inspection, status->healthy_voters);
      !result)
    return tl::unexpected(result.error());
  return check_replaceable(client, config.rig, status->healthy_voters, node).and_then([&] {
    return commit_assignment(client, config, assignment, endpoint, status->leader);
  });
}

}  // namespace

Result<> check_replaceable(const ClusterClient& client, const Rig& rig, VoterSet healthy_voters,
                           NodeId node) {
  if (rig.get_role(node) == Role::kVoter) return {};
  if (rig.is_sink(node) && rig.has_sink_pairs()) {
    const auto is_presenting = [&] {
      const auto status = client.fetch_status();
      return !status || status->is_presenting(node) ||
             status->is_presenting(rig.get_partner_sink(node));
    };
    if (!poll_until(is_presenting, kMinDarkDuration)) return {};
    return wait_for_partner_sink(client, rig, node);
  }
  if (rig.is_sink(node)) {
    if (!poll_until([&] { return is_sink_connected(client, rig, healthy_voters); },
                    kMinDarkDuration))
      return {};
    return make_error("the sink is presenting, and moving it blanks every surface; stop it first");
  }
  SurfaceStatus surface;
  const auto is_on_air = [&] {
    const auto status =
        find_status(client, rig, healthy_voters, std::mem_fn(&ClusterStatus::presenting));
    if (status) surface = status->surfaces.at(rig.get_surface(node).value);
    return surface.on_air.has_value();
  };
  if (!poll_until(is_on_air, kMinDarkDuration)) return {};
  if (surface.on_air != node || surface.standby || wait_for_partner(client, rig, node)) return {};
  return make_error("{} is on air without a standby; did you mean {}?", rig.get_node_name(node),
                    rig.get_node_name(rig.get_partner(node)));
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
  if (const Rig& rig = config.rig; rig.is_sink(node) && rig.has_sink_pairs()) {
    if (const NodeConfig& partner = config.get_node(rig.get_partner_sink(node));
        !moved.rack.empty() && moved.rack == partner.rack) {
      report_progress(fmt::format("Warning: rack {:?} now holds both {} and {}.", moved.rack,
                                  moved.name, partner.name));
    }
  }
  return wait_until_in_service(ClusterClient(config), config.rig, node).map([&] {
    report_progress(fmt::format("{} is in service.", moved.name));
  });
}

}  // namespace cuelock
