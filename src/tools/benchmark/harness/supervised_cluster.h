#pragma once

#include <functional>

#include "benchmark/harness/health_history.h"
#include "benchmark/harness/progress.h"
#include "benchmark/results/resource_usage.h"
#include "client/cluster_client.h"
#include "runtime/local_cluster.h"
#include "system/notifier.h"

namespace cuelock {

/// A LocalCluster for one thread, which supervises the nodes and updates the status line whenever
/// it waits. Every method that waits throws BenchmarkInterrupted after SIGINT or SIGTERM, and
/// std::runtime_error on a timeout or if a node has exited by itself.
class SupervisedCluster : public LocalCluster {
 public:
  static constexpr Duration kPollInterval = 50ms;

  /// With `is_running_rig`, other processes have started the nodes, so only the methods that wait
  /// or fetch apply. Those that wait then also throw if a show begins.
  SupervisedCluster(ClusterConfig config, LocalClusterOptions options, bool is_running_rig,
                    const TerminationSignal& termination, ProgressDisplay& progress,
                    std::function<std::size_t()> count_acknowledgements);
  /// Stops its own nodes and removes their markers.
  ~SupervisedCluster();

  void sleep_until(LocalTime deadline);
  void sleep_for(Duration duration);
  /// Waits until every voter and sink reports all voters, sinks and standbys. On a running rig,
  /// whose hosts may stall in turn, these reports may be up to 2 s apart.
  /// In the result, the leader and term are a voter's and the frame and surfaces a sink's.
  ClusterStatus wait_until_healthy();
  [[nodiscard]] ClusterStatus fetch_sink_status() const;
  /// The last report of `player` to the sink, or a default value if there is no recent one.
  [[nodiscard]] MediaStatus fetch_media_status(NodeId player) const;
  /// Indexed by SurfaceId. Calls `wait_until_healthy` if a surface has no standby.
  [[nodiscard]] std::vector<NodeId> fetch_standbys();

  /// Sends SIGKILL at `time`, even if the nodes keep every core busy.
  void kill_node_at(NodeId node, LocalTime time);
  /// Kills `player` and waits until no status or tick can still show one of its records.
  void kill_player(NodeId player);
  void clear_data_directory(NodeId node) const;

  void reset_cpu_meters() {
    leader_cpu_ = {};
    std::ranges::fill(sink_cpus_, CpuMeter());
  }
  [[nodiscard]] double get_leader_cpu_share() const { return leader_cpu_.get_cpu_share(); }
  [[nodiscard]] std::vector<double> list_sink_cpu_shares() const;

 private:
  [[nodiscard]] const Rig& get_rig() const { return get_config().rig; }
  void poll_cluster();
  void check_running_rig();
  void print_status();
  [[nodiscard]] Result<ClusterStatus> check_health(HealthHistory& history) const;

  const bool is_running_rig_;
  LocalTime next_rig_check_at_;
  const TerminationSignal& termination_;
  ProgressDisplay& progress_;
  const std::function<std::size_t()> count_acknowledgements_;
  const ClusterClient client_{get_config()};
  /// As of the last `wait_until_healthy`.
  NodeId leader_;
  CpuMeter leader_cpu_;
  std::vector<CpuMeter> sink_cpus_{get_rig().sink_count};
};

}  // namespace cuelock
