#include "deploy/node_operations.h"

#include <thread>

#include "config/endpoints.h"
#include "consensus/quorum.h"
#include "http/certificate_chain.h"
#include "maintenance/host_inspection.h"
#include "maintenance/maintenance_client.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr Duration kPollInterval = 20ms;
/// A voter with an empty disk copies the whole log.
constexpr Duration kCatchUpTimeout = 60s;
constexpr Duration kQuorumTimeout = 5s;
/// Exceeds the time for which a failed voter or player is still reported as working.
constexpr Duration kFailureDetectionDelay = 250ms;
constexpr Duration kSurfaceTimeout = 2s;
/// The former host of a moved node is often dead.
constexpr Duration kFormerHostTimeout = 1s;
/// A record that a process sent before it ended is reported for at most this many ticks.
constexpr std::int64_t kRecordLifetimeTicks = 3;

Result<SurfaceStatus> wait_for_surface(const ClusterClient& client, const Rig& rig,
                                       SurfaceId surface,
                                       const std::function<bool(const SurfaceStatus&)>& condition,
                                       const std::string& timeout_message) {
  Result<NodeStatus> status;
  const auto is_reached = [&] {
    status = client.fetch_sink_status(rig.list_sinks(surface));
    return status && condition(status->surfaces.at(surface.value));
  };
  if (poll_until(is_reached, kSurfaceTimeout)) return status->surfaces[surface.value];
  if (!status) return make_error("the sink does not answer: {}", status.error().message);
  return make_error("{}", timeout_message);
}

}  // namespace

bool poll_until(const std::function<bool()>& condition, Duration timeout) {
  const LocalTime deadline = read_monotonic_clock() + timeout;
  while (!condition()) {
    if (read_monotonic_clock() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

Result<> wait_until_in_service(const ClusterClient& client, const Rig& rig, NodeId node) {
  const Role role = rig.get_role(node);
  std::optional<ShowFrame> first_frame;
  Result<NodeStatus> status;
  const auto is_in_service = [&] {
    status = role == Role::kPlayer ? client.fetch_sink_status(rig.list_sinks(rig.get_surface(node)))
                                   : client.fetch_status(node);
    if (!status) return false;
    if (role == Role::kVoter) {
      return status->recovery_state == RecoveryState::kAdmitted &&
             status->healthy_voters[node.value];
    }
    if (role == Role::kSink && rig.has_sink_pairs()) {
      // A restarted sink may not yet know of its exclusion, which the voters decide.
      return status->is_presenting(node) &&
             client.fetch_status().value_or(*status).is_presenting(node);
    }
    if (role == Role::kSink || !status->presenting) return status->presenting;
    if (!first_frame) first_frame = status->show_frame;
    const SurfaceStatus& surface = status->surfaces.at(rig.get_surface(node).value);
    return first_frame && status->show_frame > *first_frame + kRecordLifetimeTicks &&
           (surface.on_air == node || surface.standby == node);
  };
  if (poll_until(is_in_service, kCatchUpTimeout)) return {};
  return make_error("{} is not in service after {} s; {}", rig.get_node_name(node),
                    kCatchUpTimeout / 1s,
                    status ? "see its log and `cuelock status`" : status.error().message);
}

void wait_for_failure_detection(Duration elapsed) {
  std::this_thread::sleep_for(kFailureDetectionDelay - elapsed);
}

Result<NodeStatus> wait_for_majority_without(const ClusterClient& client, const Rig& rig,
                                             NodeId node) {
  const auto has_majority = [&](const ClusterStatus& status) {
    return has_majority_without(rig, status.healthy_voters, node);
  };
  auto status = client.wait_until(has_majority, kQuorumTimeout);
  if (status) return status;
  return make_error("the healthy voters are not a majority without {}; {}", rig.get_node_name(node),
                    status.error().message);
}

Result<SurfaceStatus> wait_for_standby(const ClusterClient& client, const Rig& rig,
                                       SurfaceId surface) {
  const auto has_standby = [](const auto& status) { return status.on_air && status.standby; };
  return wait_for_surface(client, rig, surface, has_standby,
                          "the sink reports no standby for " + rig.surfaces.at(surface.value).name);
}

Result<SurfaceStatus> wait_for_partner(const ClusterClient& client, const Rig& rig, NodeId player) {
  const NodeId partner = rig.get_partner(player);
  const auto has_partner = [&](const SurfaceStatus& status) {
    return status.on_air == partner || status.standby == partner;
  };
  return wait_for_surface(client, rig, rig.get_surface(player), has_partner,
                          "the sink reports no standby for " + rig.get_node_name(player));
}

Result<> wait_for_partner_sink(const ClusterClient& client, const Rig& rig, NodeId sink) {
  const NodeId partner = rig.get_partner_sink(sink);
  const auto has_partner = [&](const ClusterStatus& status) {
    const auto health = std::ranges::find(status.sinks, sink, &SinkHealth::sink);
    return status.leader && health != status.sinks.end() &&
           status.is_presenting(partner, health->presented_surfaces - status.out_of_service);
  };
  const auto status = client.wait_until(has_partner, kQuorumTimeout);
  if (status) return {};
  return make_error("{} cannot take over from {}; {}", rig.get_node_name(partner),
                    rig.get_node_name(sink), status.error().message);
}

Result<> put_on_air(const ClusterClient& client, const Rig& rig, const SurfaceStatus& surface,
                    NodeId player) {
  const std::string name = rig.get_node_name(player);
  if (surface.drained == player) {
    return make_error("{0} must take over but is drained; run `cuelock undrain {0}`", name);
  }
  // A takeover has no effect on a tick that lacks the player's record, and a stall can undo it.
  const auto is_on_air = [&](const SurfaceStatus& status) {
    if (status.on_air == player) return true;
    std::ignore = client.send_sink_command(SinkVerb::kTakeOver, player);
    return false;
  };
  return wait_for_surface(client, rig, rig.get_surface(player), is_on_air,
                          name + " did not go on air; it must be the standby")
      .map([](const SurfaceStatus&) {});
}

Result<> check_release(const ClusterConfig& config, NodeId endpoint) {
  const auto state = MaintenanceClient(config, endpoint).get_state();
  const std::string_view own_version = get_program_version();
  const auto prefix = own_version.substr(0, own_version.rfind('.') + 1);
  if (!state || state->program_version.value_or("").starts_with(prefix)) return {};
  return make_error("{} runs version {}, and this command is {}",
                    get_endpoint(config, endpoint).name, state->program_version.value_or("0.1.0"),
                    own_version);
}

Result<> check_moved_nodes(const ClusterConfig& config) {
  for (const auto& [node, generation, spare] : config.hosts.list_assignments()) {
    if (get_assigned_endpoint(config, config.hosts, node) == node) continue;
    const auto state = MaintenanceClient(config, node, kFormerHostTimeout).get_state();
    if (!state || !state->node || get_host_generation(state->incarnation) != generation) continue;
    return make_error(
        "{0} runs on its own host, because a spare named {1} was removed while it ran {0}; stop "
        "any new {1}, and give it another name in the rig file",
        config.get_node(node).name, spare);
  }
  return {};
}

Result<> check_tls_files(const ClusterConfig& config, NodeId endpoint, Duration time_ahead) {
  const auto inspection = MaintenanceClient(config, endpoint).inspect_tls();
  if (!inspection) return tl::unexpected(inspection.error());
  if (!inspection->error.empty()) return make_error("{}", inspection->error);
  for (const std::string& host : get_endpoint(config, endpoint).list_hosts()) {
    auto result =
        verify_certificate_chain(inspection->certificate_chain, config.tls.value().authority, host,
                                 std::chrono::system_clock::now() + time_ahead);
    if (!result) return result;
  }
  return {};
}

}  // namespace cuelock
