#pragma once

#include <span>
#include <stop_token>

#include "base/time.h"
#include "config/cluster_config.h"
#include "maintenance/messages.h"
#include "system/address.h"

namespace cuelock {

class SecureStream;
class StopSignal;

inline constexpr Duration kMaintenanceConnectTimeout = 2s;

/// Another host's CLOCK_MONOTONIC read `time` between two readings of this host's.
struct ClockReading {
  LocalTime sent_at;
  LocalTime time;
  LocalTime replied_at;
};

/// A blocking client of one endpoint. Each call uses a new connection.
class MaintenanceClient {
 public:
  /// `endpoint` is the id of a node or a spare. `config` must outlive the client.
  MaintenanceClient(const ClusterConfig& config, NodeId endpoint,
                    Duration connect_timeout = kMaintenanceConnectTimeout);
  /// A client of the endpoint that runs `node` according to `config.hosts`.
  [[nodiscard]] static MaintenanceClient create_for_node(const ClusterConfig& config, NodeId node);

  [[nodiscard]] const std::string& get_name() const { return endpoint_.name; }
  [[nodiscard]] Result<EndpointState> get_state() const;
  [[nodiscard]] Result<HostInspection> inspect_host() const;
  [[nodiscard]] Result<TlsInspection> inspect_tls() const;
  [[nodiscard]] Result<LayoutState> get_layout() const;
  [[nodiscard]] Result<LayoutState> install_layout(const std::string& layout) const;
  [[nodiscard]] Result<LoadedLinks> measure_loaded_links() const;
  /// Of several readings, the one with the shortest round trip.
  [[nodiscard]] Result<ClockReading> read_clock() const;
  /// Makes the node trace until `stop` is requested, and returns the content of its trace file.
  [[nodiscard]] Result<std::string> record_trace(const std::stop_token& stop) const;
  /// These return the state from before the request.
  [[nodiscard]] Result<EndpointState> propose_assignment(const HostAssignment& assignment) const;
  [[nodiscard]] Result<EndpointState> restart_process() const;
  [[nodiscard]] Result<EndpointState> shut_down_process() const;
  [[nodiscard]] Result<std::string> read_recent_log() const;
  /// It must call `renew_lock` within each kRestartLockTimeout. If that fails, the task is aborted.
  using LockedTask = std::function<void(const std::function<void()>& renew_lock)>;
  /// Returns false, without running the task, if another client has the endpoint's restart lock.
  [[nodiscard]] Result<bool> run_with_restart_lock(const LockedTask& run_task) const;
  /// Returns the number of bytes written under `data_directory`. With `first_tick`, it omits the
  /// frame logs that only concern earlier ticks.
  [[nodiscard]] Result<std::uint64_t> collect_logs(const std::filesystem::path& data_directory,
                                                   std::optional<ShowFrame> first_tick = {}) const;
  /// The same for the frame logs that the endpoint wrote as a sink of that generation.
  [[nodiscard]] Result<std::uint64_t> collect_frame_logs(
      const HostAssignment& assignment, const std::filesystem::path& data_directory) const;
  /// For the protocol of `media push`. Throws std::runtime_error.
  [[nodiscard]] SecureStream open_media_stream(const StopSignal& stop) const;

 private:
  template <typename Reply, typename Receiver>
  Result<Reply> send_request(const MaintenanceRequest& request, const Receiver& receive) const;
  template <typename Reply>
  Result<Reply> request_message(MaintenanceVerb verb, const HostAssignment& assignment = {}) const;

  const ClusterConfig& config_;
  NodeConfig endpoint_;
  std::string process_name_;
  Duration connect_timeout_;
};

/// Calls `open_connection`, checks the server's key and sends `request`. Throws std::system_error.
[[nodiscard]] SecureStream open_maintenance_stream(const ClusterConfig& config,
                                                   const MaintenanceRequest& request,
                                                   const HostAddresses& sources,
                                                   const HostAddresses& destinations,
                                                   Duration timeout, const StopSignal& stop);

/// Asks `endpoints` in parallel, and merges `config.hosts` with the tables of those that answer.
/// It stores the result in the cluster directory if that is writable.
[[nodiscard]] HostTable fetch_host_table(const ClusterConfig& config,
                                         std::span<const NodeId> endpoints, Duration timeout);

/// Whether `node` is assigned to a spare that `config` lacks, but most of the other voters' and the
/// sink's hosts that answer have. That spare is then new to this host, and was not removed.
[[nodiscard]] bool is_on_unknown_spare(const ClusterConfig& config, NodeId node);

/// Merges `hosts` with the tables of the voters' hosts and the spares, and stores the result. In an
/// operator's directory it first drops `hosts` if the cluster has lost one of its assignments.
[[nodiscard]] HostTable fetch_current_hosts(const ClusterConfig& config, HostTable hosts,
                                            Duration timeout);
/// Applies the result of that to `config`, if it has spares.
void refresh_host_table(ClusterConfig& config);
/// `load_client_config`, and then `refresh_host_table`.
[[nodiscard]] Result<ClusterConfig> load_current_config(const std::filesystem::path& directory);

}  // namespace cuelock
