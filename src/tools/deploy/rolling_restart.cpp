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
  return wait_for_majority_without(client, rig, node).map([](const NodeStatus&) {});
}

Result<> restart_endpoint(const ClusterConfig& config, const ClusterClient& client,
                          NodeId endpoint) {
  const MaintenanceClient maintenance(config, endpoint);
  if (const auto state = maintenance.get_state(); !state) {
    return make_error(
        "it is not running or not reachable ({0}); start it on its host with `systemctl start "
        "cuelock@{1}` or `cuelock node DIR {1}`",
        state.error().message, get_endpoint(config, endpoint).name);
  }
  const auto node = find_assigned_node(config, config.hosts, endpoint);
  if (node) {
    if (auto result = ensure_redundancy(client, config.rig, *node); !result) return result;
  }
  const auto previous = maintenance.restart_process();
  if (!previous) return tl::unexpected(previous.error());
  const auto has_restarted = [&] {
    const auto state = maintenance.get_state();
    return state && state->incarnation != previous->incarnation;
  };
  if (!poll_until(has_restarted, kStartTimeout)) {
    return make_error("it did not start within {} s; see its log", kStartTimeout / 1s);
  }
  return node ? wait_until_in_service(client, config.rig, *node) : Result<>();
}

Result<> restart_in_order(const ClusterConfig& config, std::vector<NodeId> endpoints,
                          const ProgressHandler& report_progress) {
  const ClusterClient client(config);
  const auto status = client.fetch_status();
  if (!status) return tl::unexpected(status.error());
  if (const auto leader = status->leader) {
    // The whole restart then costs one election.
    const NodeId last = get_assigned_endpoint(config, config.hosts, *leader);
    if (std::erase(endpoints, last) > 0) endpoints.push_back(last);
  }
  for (const NodeId endpoint : endpoints) {
    const std::string& name = get_endpoint(config, endpoint).name;
    if (const auto result = restart_endpoint(config, client, endpoint); !result) {
      return make_error("stopped at {}: {}", name, result.error().message);
    }
    report_progress(fmt::format("Restarted {}.", name));
  }
  return {};
}

}  // namespace

Result<> restart_endpoints(const ClusterConfig& config, const std::vector<NodeId>& endpoints,
                           const ProgressHandler& report_progress) {
  // A restarted process runs the installed release, and the sink, which stays, must still hear it.
  const NodeId sink_endpoint =
      get_assigned_endpoint(config, config.hosts, config.rig.get_arbiter());
  if (const auto result = check_release(config, sink_endpoint); !result) {
    return make_error("{}; for this upgrade, stop every node and then start them all",
                      result.error().message);
  }
  if (auto result = check_moved_nodes(config); !result) return result;
  // Two commands could each find the node that the other is about to stop in service.
  std::optional<Result<>> result;
  const auto run_restarts = [&](const std::function<void()>& renew_lock) {
    result = make_error("the connection to the sink ended; run this command again");
    result = restart_in_order(config, endpoints, [&](const std::string& line) {
      report_progress(line);
      renew_lock();
    });
  };
  const MaintenanceClient sink(config, sink_endpoint);
  const auto is_finished = [&] { return sink.run_with_restart_lock(run_restarts).value_or(true); };
  if (!poll_until(is_finished, kLockWaitTimeout)) {
    return make_error("another `cuelock restart` is running; wait until it ends");
  }
  // Without a sink no player is restarted, and the voters must remain restartable.
  return result ? *result : restart_in_order(config, endpoints, report_progress);
}

}  // namespace cuelock
