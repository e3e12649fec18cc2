#include "deploy/preflight.h"

#include <atomic>
#include <thread>

#include "config/endpoints.h"
#include "deploy/node_operations.h"
#include "deploy/rolling_restart.h"
#include "maintenance/maintenance_client.h"
#include "parsing/table_reader.h"

namespace cuelock {
namespace {

/// Every host probes the voters and the sink, so this also bounds the load on them.
constexpr std::size_t kParallelInspectionCount = 8;
/// One tick without a standby's record is not a finding.
constexpr Duration kRedundancyTimeout = 2s;
constexpr std::chrono::days kMinCertificateLifetime{30};

/// Unlike `parse_show`, this does not need the manifests of the show's assets.
std::vector<ConsoleGroup> read_console_groups(const std::string& exported_show) {
  const toml::table root = toml::parse(exported_show);
  std::vector<ConsoleGroup> groups;
  for (const auto& table : TableReader(root).get_optional_tables("console_groups", kMaxGroupCount))
    groups.push_back({table.get_string("name"), table.get_strings("consoles")});
  return groups;
}

}  // namespace

RigObservation observe_rig(const ClusterConfig& config) {
  RigObservation observation;
  auto& inspections = observation.inspections;
  const auto endpoints = list_endpoint_ids(config);
  inspections.resize(endpoints.size());
  std::atomic<std::size_t> next_index = 0;
  const auto inspect_hosts = [&] {
    for (std::size_t index = next_index++; index < inspections.size(); index = next_index++) {
      inspections[index] = config.rig.is_absent(endpoints[index])
                               ? make_error("its surface is not in the rig")
                               : MaintenanceClient(config, endpoints[index]).inspect_host();
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < kParallelInspectionCount) threads.emplace_back(inspect_hosts);
  threads.clear();

  const ClusterClient client(config);
  const auto is_complete = [&](const ClusterStatus& status) {
    return status.redundant && status.healthy_voters.count() == config.rig.voter_count;
  };
  observation.status = client.wait_until(is_complete, kRedundancyTimeout);
  if (!observation.status) observation.status = client.fetch_status();
  for (const NodeConfig& node : config.nodes) {
    if (node.http_port == 0) continue;
    if (auto status = client.fetch_status(node.id))
      observation.node_statuses.push_back(*std::move(status));
  }
  if (config.control.msc_inputs.size() > 1)
    observation.console_groups = client.export_show().map(read_console_groups);
  return observation;
}

std::vector<PreflightFinding> check_tls(const ClusterConfig& config,
                                        const RigObservation& observation) {
  if (!config.tls) return {};
  const ClusterClient client(config);
  std::vector<PreflightFinding> findings;
  for (const NodeConfig& endpoint : list_endpoints(config)) {
    if (endpoint.http_port == 0 ||
        !observation.inspections.at(config.get_endpoint_index(endpoint.id)))
      continue;
    if (const auto result = check_tls_files(config, endpoint.id); !result) {
      findings.push_back({PreflightCheck::kTls, endpoint.name, result.error().message,
                          "Give every voter, the sink and every spare a key and a certificate that "
                          "names its address."});
      continue;
    }
    if (!check_tls_files(config, endpoint.id, kMinCertificateLifetime)) {
      findings.push_back(
          {PreflightCheck::kTls, endpoint.name,
           fmt::format("tls.certificate expires within {} days", kMinCertificateLifetime.count()),
           "Renew it, then restart the voters and the sink.", Severity::kWarning});
    }
    // A running node serves the files that it read at its start.
    const auto node = find_assigned_node(config, config.hosts, endpoint.id);
    if (!node || config.rig.get_role(*node) == Role::kPlayer) continue;
    if (const auto status = client.fetch_status(*node); !status) {
      findings.push_back({PreflightCheck::kTls, endpoint.name, status.error().message,
                          "Restart it, so that it serves its current certificate."});
    }
  }
  return findings;
}

std::vector<PreflightFinding> run_load_test(const ClusterConfig& config) {
  std::vector<PreflightFinding> findings;
  for (const NodeId sink : config.rig.list_sinks()) {
    const auto links = MaintenanceClient::create_for_node(config, sink).measure_loaded_links();
    const auto problem = links ? evaluate_loaded_links(*links) : links.error().message;
    if (!problem) continue;
    findings.push_back(
        {PreflightCheck::kLoad, config.rig.get_node_name(sink), *problem,
         fmt::format("Give the sink a host and a network with a round trip of at most {} us, and "
                     "at most {} us per packet.",
                     kMaxRoundTripUs, kMaxPacketUs)});
  }
  return findings;
}

std::vector<PreflightFinding> run_drill(const ClusterConfig& config) {
  const Rig& rig = config.rig;
  const ClusterClient client(config);
  const auto status = client.fetch_sink_status();
  if (!status || !status->presenting) {
    return {{PreflightCheck::kDrill, rig.get_node_name(rig.get_first_sink()),
             status ? "is not presenting" : status.error().message,
             "Start or reconnect the sink, then repeat the drill."}};
  }
  const auto switch_and_return = [&](const SurfaceStatus& original) {
    return put_on_air(client, rig, original, original.standby.value())
        .and_then([&] { return wait_for_standby(client, rig, rig.get_surface(*original.on_air)); })
        .and_then([&](const SurfaceStatus& switched) {
          return put_on_air(client, rig, switched, *original.on_air);
        });
  };
  std::vector<PreflightFinding> findings;
  for (const SurfaceId surface : (rig.get_all_surfaces() - status->out_of_service).to_vector()) {
    const auto result = wait_for_standby(client, rig, surface).and_then(switch_and_return);
    if (result) continue;
    findings.push_back({PreflightCheck::kDrill, rig.surfaces[surface.value].name,
                        result.error().message,
                        "Start and undrain both players, then repeat the drill."});
  }
  if (!rig.has_sink_pairs()) return findings;
  for (const NodeId sink : rig.list_sinks()) {
    const auto result =
        restart_endpoints(config, {get_assigned_endpoint(config, config.hosts, sink)},
                          [](const std::string& /*line*/) {});
    if (result) continue;
    findings.push_back({PreflightCheck::kDrill, rig.get_node_name(sink), result.error().message,
                        "Start and reconnect both sinks of its pair, then repeat the drill."});
  }
  return findings;
}

}  // namespace cuelock
