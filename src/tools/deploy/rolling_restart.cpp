#include "deploy/rolling_restart.h"

#include <algorithm>

#include "config/endpoints.h"
#include "maintenance/maintenance_client.h"

namespace cuelock {
namespace {

constexpr Duration kStartTimeout = 30s;
/// The sink needs a moment to notice that the previous command has ended.
constexpr Duration kLockWaitTimeout = 2s;

/// Makes sure that the show does not depend on `node`.
Result<> ensure_redundancy(const ClusterClient& client, const Rig& rig, NodeId node) {
  if (rig.get_role(node) == Role::kPlayer) {
    const auto surface = wait_for_partner(client, rig, node);
    if (!surface) return tl::unexpected(surface.error());
    return surface->on_air == node ? put_on_air(client, rig, *surface, rig.get_partner(node))
                                   : Result<>();
  }
  wait_for_failure_detection();
  if (rig.is_sink(node)) return wait_for_partner_sink(client, rig, node);
  return wait_for_majority_without(client, rig, node).map([](const NodeStatus&) {});
}

Result<> restart_endpoint(const ClusterConfig& config, const ClusterClient& client, NodeId endpoint,
                          const NodePredicate& is_forced) {
  const MaintenanceClient maintenance(config, endpoint);
  const auto state = maintenance.get_state();
  if (!state) {
    return make_error(
        "it is not running or not reachable ({0}); start it on its host with `systemctl start "
        "cuelock@{1}` or `cuelock node DIR {1}`",
        state.error().message, config.get_process_name(endpoint));
  }
  const auto node = find_assigned_node(config, config.hosts, endpoint);
  if (node && state->node && !(is_forced && is_forced(*node))) {
    if (auto result = ensure_redundancy(client, config.rig, *node); !result) return result;
  }
  const auto previous = maintenance.restart_process();
  if (!previous) return tl::unexpected(previous.error());
  const auto has_restarted = [&] {
    const auto current = maintenance.get_state();
    return current && current->incarnation != previous->incarnation;
  };
  if (!poll_until(has_restarted, kStartTimeout)) {
    return make_error("it did not start within {} s; see its log", kStartTimeout / 1s);
  }
  return node ? wait_until_in_service(client, config.rig, *node) : Result<>();
}

/// Moves the arbiter and then the leader to the end, so that each role changes its node only once.
Result<> order_endpoints(const ClusterConfig& config, std::vector<NodeId>& endpoints) {
  return ClusterClient(config).fetch_status().map([&](const NodeStatus& status) {
    for (const auto node : {status.arbiter, status.leader}) {
      if (!node) continue;
      const NodeId endpoint = get_assigned_endpoint(config, config.hosts, *node);
      if (std::erase(endpoints, endpoint) > 0) endpoints.push_back(endpoint);
    }
  });
}

using LockedRestarts = std::function<Result<>(const std::function<void()>& renew_locks)>;

/// Two commands could each find the node that the other is about to stop in service. So
/// `run_restarts` runs with the lock of each of `sinks` that answers. Without any, no player or
/// sink is restarted, and the voters must remain restartable.
Result<> run_with_locks(const ClusterConfig& config, std::span<const NodeId> sinks,
                        const LockedRestarts& run_restarts) {
  if (sinks.empty()) return run_restarts([] {});
  std::optional<Result<>> result;
  const auto run_locked = [&](const std::function<void()>& renew_lock) {
    result = make_error("the connection to the sink ended; run this command again");
    result =
        run_with_locks(config, sinks.subspan(1), [&](const std::function<void()>& renew_others) {
          return run_restarts([&] {
            renew_lock();
            renew_others();
          });
        });
  };
  const auto sink = MaintenanceClient::create_for_node(config, sinks.front());
  const auto is_finished = [&] { return sink.run_with_restart_lock(run_locked).value_or(true); };
  if (!poll_until(is_finished, kLockWaitTimeout)) {
    return make_error("another `cuelock restart` is running; wait until it ends");
  }
  return result ? *result : run_with_locks(config, sinks.subspan(1), run_restarts);
}

}  // namespace

Result<> restart_endpoints(const ClusterConfig& config, std::vector<NodeId> endpoints,
                           const ProgressHandler& report_progress, const NodePredicate& is_forced) {
  // A restarted process runs the installed release, and the running sinks must still hear it.
  for (const NodeId sink : config.rig.list_sinks()) {
    if (const auto result =
            check_release(config, get_assigned_endpoint(config, config.hosts, sink));
        !result) {
      return make_error("{}; for this upgrade, stop every node and then start them all",
                        result.error().message);
    }
  }
  if (auto result = check_moved_nodes(config); !result) return result;
  if (auto result = order_endpoints(config, endpoints); !result) return result;
  const ClusterClient client(config);
  auto next = endpoints.begin();
  // The restart of a sink ends its lock, so it returns after one. The partner's lock covers it.
  const auto restart_until_sink = [&](const std::function<void()>& renew_locks) -> Result<> {
    while (next != endpoints.end()) {
      const NodeId endpoint = *next++;
      const std::string& name = get_endpoint(config, endpoint).name;
      if (const auto result = restart_endpoint(config, client, endpoint, is_forced); !result)
        return make_error("stopped at {}: {}", name, result.error().message);
      report_progress(fmt::format("Restarted {}.", name));
      const auto node = find_assigned_node(config, config.hosts, endpoint);
      if (node && config.rig.is_sink(*node)) break;
      renew_locks();
    }
    return {};
  };
  Result<> result;
  while (result && next != endpoints.end())
    result = run_with_locks(config, config.rig.list_pair_sinks(0), restart_until_sink);
  return result;
}

}  // namespace cuelock
