#pragma once

// `cuelock preflight` first observes the rig, and then judges the observations without any I/O.

#include <array>

#include "client/cluster_client.h"
#include "maintenance/messages.h"

namespace cuelock {

enum class PreflightCheck : std::uint8_t {
  kHosts,
  kVersions,
  kSecrets,
  kTls,
  kScheduling,
  kClocks,
  kLinks,
  kSyncTime,
  kDiskSpace,
  kMedia,
  kRedundancy,
  kInputs,
  kShow,
  // These two run only on request.
  kLoad,
  kDrill,
};

/// Indexed by PreflightCheck.
inline constexpr std::array<std::string_view, 15> kPreflightCheckNames{
    "hosts",      "versions", "secrets",    "tls",    "scheduling", "clocks", "links", "sync_time",
    "disk_space", "media",    "redundancy", "inputs", "show",       "load",   "drill"};

/// The promises hold on a network with this round trip and this time of a host per packet.
inline constexpr std::int64_t kMaxRoundTripUs = 3000;
inline constexpr std::int64_t kMaxPacketUs = 20;

enum class Severity : std::uint8_t { kWarning, kFailure };

struct PreflightFinding {
  PreflightCheck check = PreflightCheck::kHosts;
  /// A node, a spare, a surface or "cluster".
  std::string subject;
  std::string problem;
  std::string fix;
  Severity severity = Severity::kFailure;
};

struct RigObservation {
  Result<NodeStatus> status;
  /// Indexed like `list_endpoints`.
  std::vector<Result<HostInspection>> inspections;
  /// From each voter and the sink that answers. Some alarms are known to only one of them.
  std::vector<NodeStatus> node_statuses;
  /// Those of the loaded show; fetched only if there are several MSC inputs.
  Result<std::vector<ConsoleGroup>> console_groups;
};

/// `config.hosts` must be current.
[[nodiscard]] RigObservation observe_rig(const ClusterConfig& config);
[[nodiscard]] std::vector<PreflightFinding> evaluate_rig(const ClusterConfig& config,
                                                         const RigObservation& observation);

/// The part of `evaluate_rig` that needs no inspection of a host.
[[nodiscard]] std::vector<PreflightFinding> evaluate_cluster_status(
    const Rig& rig, const RigObservation& observation);
/// Finds the pairs of `inputs` on which one GO would fire twice.
[[nodiscard]] std::vector<PreflightFinding> evaluate_msc_inputs(
    std::span<const MscInputConfig> inputs, std::span<const ConsoleGroup> groups);

/// Checks the voters, the sink and the spares that answered in `observation`.
[[nodiscard]] std::vector<PreflightFinding> check_tls(const ClusterConfig& config,
                                                      const RigObservation& observation);

/// Loads the links of each sink with the packets of the heaviest show.
[[nodiscard]] std::vector<PreflightFinding> run_load_test(const ClusterConfig& config);
/// The problem that `links` shows, if any.
[[nodiscard]] std::optional<std::string> evaluate_loaded_links(const LoadedLinks& links);

/// Puts the standby of each in-service surface on air, and then the original player again.
/// Then restarts each sink of a pair, so that its partner takes over.
[[nodiscard]] std::vector<PreflightFinding> run_drill(const ClusterConfig& config);

}  // namespace cuelock
