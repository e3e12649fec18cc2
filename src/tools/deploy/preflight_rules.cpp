#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "deploy/preflight.h"
#include "maintenance/host_inspection.h"
#include "runtime/udp_socket.h"
#include "system/socket.h"

namespace cuelock {
namespace {

using enum PreflightCheck;

/// The sink releases a cue at least this long before players render it.
constexpr std::int64_t kMaxClockErrorUs = 3000;
/// A sync and a few round trips must fit the 13.7 ms that a cue has at 60 fps.
constexpr std::int64_t kMaxSyncUs = 8000;
constexpr std::int64_t kMinSendBufferBytes = 8 << 20;
/// The default of net.ipv4.neigh.default.unres_qlen_bytes.
constexpr std::int64_t kArpQueueBytes = 212'992;
/// Three hours of frame log at 128 surfaces, or of cue log under constant bursts.
constexpr std::int64_t kMinFreeDiskBytes = 1000 * kMegabyte;
constexpr std::int64_t kProbesPerToleratedLoss = 1000;
constexpr std::size_t kMaxListedPeerCount = 4;
/// Neighbour table entries for consoles, desks and routers.
constexpr std::int64_t kExtraNeighbourCount = 128;

/// Whether the host has peers on `network`, of which none has answered there.
bool is_network_down(const HostInspection& inspection, std::size_t network) {
  auto links = inspection.links |
               std::views::filter([&](const auto& link) { return link.network == network; });
  return !links.empty() && std::ranges::all_of(links, [](const LinkMeasurement& link) {
    return link.lost_count == link.sent_count;
  });
}

/// Judges the inspection of one endpoint.
struct HostRules {
  const ClusterConfig& config;
  const RigObservation& observation;
  const NodeConfig& endpoint;
  /// A host with two addresses counts twice.
  std::int64_t host_count;
  bool has_second_network;
  std::vector<PreflightFinding>& findings;
  const std::optional<NodeId> node = find_assigned_node(config, config.hosts, endpoint.id);

  void add_finding(PreflightCheck check, std::string problem, std::string fix,
                   Severity severity = Severity::kFailure) const {
    findings.push_back({check, endpoint.name, std::move(problem), std::move(fix), severity});
  }

  void evaluate_endpoint() const {
    const auto& inspection = observation.inspections.at(config.get_endpoint_index(endpoint.id));
    if (!node && !is_spare(endpoint.id)) {
      add_finding(
          kHosts, fmt::format("runs on {}", config.hosts.get_assignment(endpoint.id).spare),
          fmt::format("When its own host is repaired: cuelock replace {} --restore", endpoint.name),
          Severity::kWarning);
    } else if (!inspection) {
      add_finding(
          kHosts, "no answer from " + inspection.error().message,
          fmt::format(
              "Start it there with `systemctl start cuelock@{0}` or `cuelock node DIR {0}`, "
              "and check its cable, firewall and key.",
              endpoint.name));
    } else if (inspection->program_version != get_program_version()) {
      add_finding(kVersions,
                  fmt::format("runs version {}, and this command is {}",
                              inspection->program_version, get_program_version()),
                  "Install one package everywhere, then restart the nodes; see deployment.md.");
    } else {
      evaluate_installation(*inspection);
      evaluate_timing(*inspection);
      evaluate_network_limits(*inspection);
      evaluate_networks(*inspection);
      evaluate_storage(*inspection);
    }
  }

  void evaluate_installation(const HostInspection& inspection) const {
    if (inspection.settings_hash != hash_settings(config)) {
      add_finding(kVersions, "started with other settings than this directory has",
                  "Copy its generated directory to it again, and restart it.");
    }
    if (inspection.control_hash && inspection.control_hash != hash_control(config)) {
      add_finding(kVersions, "started with other [control] settings than this directory has",
                  "Copy its generated directory to it again, and restart it.");
    }
    if (inspection.token_hash && inspection.token_hash != hash_tokens(config)) {
      add_finding(kSecrets,
                  "started with another operator.token or viewer.token than this directory has",
                  "Copy both files to it, and restart it.");
    }
    for (const std::string& path : inspection.exposed_secrets) {
      add_finding(kSecrets, fmt::format("other users may access {}", path),
                  fmt::format("chmod 600 {}", path));
    }
    if (inspection.loses_markers_at_logout && endpoint.http_port != 0) {
      add_finding(kHosts,
                  "keeps its markers in /dev/shm, where a logout of its user may delete them",
                  "Run it with the package's systemd unit, or after `loginctl enable-linger`.",
                  Severity::kWarning);
    }
    for (const std::string& error : inspection.input_errors) {
      add_finding(kInputs, error, "Connect the device or the network, or correct [control].");
    }
  }

  void evaluate_network_limits(const HostInspection& inspection) const {
    if (inspection.receive_buffer_bytes < kReceiveBufferBytes) {
      add_finding(kScheduling,
                  fmt::format("has a receive buffer of {} bytes", inspection.receive_buffer_bytes),
                  fmt::format("sysctl net.core.rmem_max={}", kReceiveBufferBytes),
                  Severity::kWarning);
    }
    // The kernel doubles the size of a buffer; see socket(7).
    const std::int64_t dead_host_count = 2 * inspection.send_buffer_bytes / kArpQueueBytes;
    const bool can_fill = dead_host_count < host_count;
    if (can_fill || inspection.send_buffer_bytes < kMinSendBufferBytes) {
      add_finding(can_fill ? kLinks : kScheduling,
                  fmt::format("has a send buffer of {} bytes, which {} dead hosts can fill",
                              inspection.send_buffer_bytes, dead_host_count),
                  fmt::format("sysctl net.core.wmem_max={}", UdpSocket::kSendBufferBytes),
                  can_fill ? Severity::kFailure : Severity::kWarning);
    }
    const std::int64_t required_count = host_count + kExtraNeighbourCount;
    if (const auto count = inspection.max_neighbour_count; count && *count < required_count) {
      add_finding(kLinks,
                  fmt::format("has a neighbour table of {} entries; this rig needs {}", *count,
                              required_count),
                  "sysctl net.ipv4.neigh.default.gc_thresh2=4096 "
                  "net.ipv4.neigh.default.gc_thresh3=8192");
    }
  }

  void evaluate_timing(const HostInspection& inspection) const {
    if (!inspection.has_real_time_priority) {
      add_finding(kScheduling, "may not use real-time priority",
                  "Run it with the package's systemd unit, or under `ulimit -r 40`.",
                  Severity::kWarning);
    }
    if (node && !inspection.clock_error_us) {
      add_finding(kClocks, "does not have the show time",
                  "Start the sink, and repair the link to it.");
    } else if (inspection.clock_error_us > kMaxClockErrorUs) {
      add_finding(kClocks,
                  fmt::format("has a clock error of up to {} us; the limit is {}",
                              *inspection.clock_error_us, kMaxClockErrorUs),
                  "Repair its link to the sink, and remove other load from both hosts.");
    }
  }

  void evaluate_networks(const HostInspection& inspection) const {
    if (endpoint.second_host.empty()) {
      if (has_second_network) {
        add_finding(kLinks, "has no address on network 2",
                    "Connect it, and give it a second_address in the rig file.",
                    Severity::kWarning);
      }
      return evaluate_links(inspection, 0);
    }
    for (std::size_t network = 0; network < kMaxNetworkCount; ++network) {
      if (!is_network_down(inspection, network)) {
        evaluate_links(inspection, network);
        continue;
      }
      add_finding(kLinks,
                  fmt::format("reaches no host on network {}, from {}", network + 1,
                              endpoint.list_hosts().at(network)),
                  "Check that interface, its cable and its switch.");
    }
  }

  void evaluate_links(const HostInspection& inspection, std::size_t network) const {
    std::vector<std::string> problems;
    for (const auto& [name, sent_count, lost_count, round_trip_us, link_network] :
         inspection.links) {
      const auto id = config.find_node(name);
      if (!id || link_network != network) continue;
      // A host that does not answer, or has lost this network, has a finding of its own.
      const auto& peer_inspection = observation.inspections.at(
          config.get_endpoint_index(get_assigned_endpoint(config, config.hosts, *id)));
      if (!peer_inspection ||
          (!config.get_node(*id).second_host.empty() && is_network_down(*peer_inspection, network)))
        continue;
      const auto peer =
          has_second_network ? fmt::format("{} on network {}", name, network + 1) : name;
      if (lost_count > 0) {
        problems.push_back(fmt::format("lost {} of {} probes to {}", lost_count, sent_count, peer));
      } else if (round_trip_us > kMaxRoundTripUs) {
        problems.push_back(fmt::format("has a round trip of {} us to {}", round_trip_us, peer));
      }
    }
    if (problems.empty()) return;
    if (const auto count = problems.size(); count > kMaxListedPeerCount) {
      problems.resize(kMaxListedPeerCount);
      problems.push_back(fmt::format("and {} more", count - kMaxListedPeerCount));
    }
    add_finding(kLinks, fmt::to_string(fmt::join(problems, ", ")),
                fmt::format("Check cables and switches. Both UDP ports of each node must pass "
                            "1,500-byte packets, with a round trip below {} us.",
                            kMaxRoundTripUs));
  }

  void evaluate_storage(const HostInspection& inspection) const {
    for (const std::string& path : inspection.foreign_directories) {
      add_finding(kHosts, fmt::format("has data of another cluster in {}", path),
                  "Remove that directory. A node that is moved there would not start.");
    }
    if (!inspection.disk_error.empty()) {
      add_finding(kDiskSpace, "cannot write: " + inspection.disk_error,
                  "Free space, and let the node's user write to its data directory.");
    } else if (inspection.median_sync_us && inspection.free_disk_bytes < kMinFreeDiskBytes) {
      add_finding(kDiskSpace, fmt::format("has {} MB free", inspection.free_disk_bytes / kMegabyte),
                  fmt::format("Free at least {} MB on the disk of its data directory.",
                              kMinFreeDiskBytes / kMegabyte));
    }
    if (inspection.median_sync_us > kMaxSyncUs && !(node && config.rig.is_sink(*node))) {
      add_finding(kSyncTime,
                  fmt::format("needs {} us for a sync; the limit is {}", *inspection.median_sync_us,
                              kMaxSyncUs),
                  "Put its data directory on an SSD without other load.");
    }
    if (config.rig.is_sink(endpoint.id) || !observation.status) return;
    const auto version = format_media_version(observation.status->media_version);
    if (std::ranges::count(inspection.media_versions, version) == 0) {
      add_finding(kMedia, fmt::format("lacks files of the active media version {}", version),
                  "Run `cuelock media push`.");
    } else if (!inspection.media_error.empty()) {
      add_finding(
          kMedia, "cannot repair media in " + inspection.media_error,
          "Let the node's user write there. The systemd unit protects /usr, /boot and /etc.",
          Severity::kWarning);
    }
  }
};

}  // namespace

std::optional<std::string> evaluate_loaded_links(const LoadedLinks& links) {
  if (links.sent_count == 0) return "reaches no player";
  if (links.lost_count * kProbesPerToleratedLoss > links.sent_count)
    return fmt::format("lost {} of {} probes under load", links.lost_count, links.sent_count);
  // The median probe waits for half of a round's probes and half of its replies.
  const std::int64_t limit_us = kMaxRoundTripUs + (links.fan_out * kMaxPacketUs);
  if (links.median_round_trip_us <= limit_us) return std::nullopt;
  return fmt::format("has a median round trip of {} us to {} players at once; the limit is {}",
                     links.median_round_trip_us, links.fan_out, limit_us);
}

std::vector<PreflightFinding> evaluate_rig(const ClusterConfig& config,
                                           const RigObservation& observation) {
  std::vector<PreflightFinding> findings;
  const auto endpoints = list_endpoints(config);
  std::set<std::string> hosts;
  bool has_second_network = false;
  for (const NodeConfig& endpoint : endpoints) {
    for (const std::string& host : endpoint.list_hosts()) {
      if (!host.starts_with("127.")) hosts.insert(host);
    }
    has_second_network = has_second_network || !endpoint.second_host.empty();
  }
  for (const NodeConfig& endpoint : endpoints) {
    if (config.rig.is_absent(endpoint.id)) continue;
    HostRules{config, observation, endpoint, std::ssize(hosts), has_second_network, findings}
        .evaluate_endpoint();
  }
  std::ranges::move(evaluate_cluster_status(config.rig, observation), std::back_inserter(findings));
  if (observation.console_groups) {
    std::ranges::move(evaluate_msc_inputs(config.control.msc_inputs, *observation.console_groups),
                      std::back_inserter(findings));
  } else {
    findings.push_back(
        {kInputs, "cluster",
         "cannot read the console groups: " + observation.console_groups.error().message,
         "Start the voters, and load the show."});
  }
  return findings;
}

}  // namespace cuelock
