#include "maintenance/maintenance_client.h"

#include <spdlog/spdlog.h>

#include <future>
#include <set>

#include "config/client_config.h"
#include "maintenance/local_endpoint.h"
#include "maintenance/log_transfer.h"
#include "system/address.h"
#include "system/clock.h"
#include "system/stop_wait.h"

namespace cuelock {
namespace {

/// Any one answer usually has every assignment, so a dead host is not worth a long wait.
constexpr Duration kRefreshTimeout = 500ms;
/// The sink of the largest rig probes its links for several seconds.
constexpr Duration kMaintenanceReplyTimeout = 30s;

/// The states of those `endpoints` that answer.
std::vector<EndpointState> fetch_states(const ClusterConfig& config,
                                        std::span<const NodeId> endpoints, Duration timeout) {
  std::vector<std::future<Result<EndpointState>>> futures;
  for (const NodeId endpoint : endpoints) {
    futures.push_back(std::async(std::launch::async, &MaintenanceClient::get_state,
                                 MaintenanceClient(config, endpoint, timeout)));
  }
  std::vector<EndpointState> states;
  for (auto& future : futures) {
    if (auto state = future.get()) states.push_back(*std::move(state));
  }
  return states;
}

HostTable merge_states(const ClusterConfig& config, HostTable hosts,
                       const std::vector<EndpointState>& states) {
  for (const EndpointState& state : states) hosts.merge_assignments(state.assignments);
  try {
    update_replacements_file(config, hosts);
  } catch (const std::system_error& error) {
    spdlog::debug("the next command will ask again: {}", error.what());
  }
  return hosts;
}

/// Whether `hosts` has an assignment that no host knows, although most voters have answered. The
/// cluster has then lost it, as in a restore from backups.
bool has_lost_assignment(const ClusterConfig& config, const HostTable& hosts,
                         const std::vector<EndpointState>& states) {
  HostTable known;
  std::set<NodeId> voters;
  for (const EndpointState& state : states) {
    known.merge_assignments(state.assignments);
    if (state.node && state.node->value < config.rig.voter_count) voters.insert(*state.node);
  }
  const auto revision = known.get_revision();
  known.merge_assignments(hosts.list_assignments());
  return known.get_revision() != revision && 2 * voters.size() > config.rig.voter_count;
}

Result<LayoutState> check_layout_state(const LayoutState& state) {
  if (state.error.empty()) return state;
  return make_error("{}", state.error);
}

}  // namespace

MaintenanceClient::MaintenanceClient(const ClusterConfig& config, NodeId endpoint,
                                     Duration connect_timeout)
    : config_(config),
      endpoint_(get_endpoint(config, endpoint)),
      process_name_(config.get_process_name(endpoint)),
      connect_timeout_(connect_timeout) {}

MaintenanceClient MaintenanceClient::create_for_node(const ClusterConfig& config, NodeId node) {
  return {config, get_assigned_endpoint(config, config.hosts, node)};
}

template <typename Reply, typename Receiver>
Result<Reply> MaintenanceClient::send_request(const MaintenanceRequest& request,
                                              const Receiver& receive) const {
  // A caller with a short timeout asks several hosts. Any other has no alternative to this one.
  const Duration lookup_timeout =
      connect_timeout_ < kMaintenanceConnectTimeout ? connect_timeout_ : kMaintenanceReplyTimeout;
  const std::uint16_t port = endpoint_.cluster_port + kDeferredPortOffset;
  const auto addresses = resolve_rig_host(config_, endpoint_, port, lookup_timeout);
  if (!addresses) return tl::unexpected(addresses.error());
  try {
    const StopSignal stop;
    SecureStream stream =
        open_maintenance_stream(config_, request, {}, *addresses, connect_timeout_, stop);
    if constexpr (!std::is_same_v<Reply, EndpointState>)
      stream.set_timeout(kMaintenanceReplyTimeout);
    return receive(stream);
  } catch (const std::system_error& error) {
    return make_error("{} at {}:{}: {}", endpoint_.name, fmt::join(endpoint_.list_hosts(), ","),
                      port, error.what());
  }
}

template <typename Reply>
Result<Reply> MaintenanceClient::request_message(MaintenanceVerb verb,
                                                 const HostAssignment& assignment) const {
  return send_request<Reply>({verb, process_name_, assignment}, [](SecureStream& stream) {
    return decode_maintenance_message<Reply>(stream.receive_message(kMaxMaintenanceReplyBytes));
  });
}

Result<EndpointState> MaintenanceClient::get_state() const {
  return request_message<EndpointState>(MaintenanceVerb::kGetState);
}

Result<HostInspection> MaintenanceClient::inspect_host() const {
  return send_request<HostInspection>(
      {MaintenanceVerb::kInspect, process_name_}, [](SecureStream& stream) {
        return decode_inspection(stream.receive_message(kMaxMaintenanceReplyBytes));
      });
}

Result<TlsInspection> MaintenanceClient::inspect_tls() const {
  return request_message<TlsInspection>(MaintenanceVerb::kInspectTls);
}

Result<LayoutState> MaintenanceClient::get_layout() const {
  return request_message<LayoutState>(MaintenanceVerb::kGetLayout).and_then(check_layout_state);
}

Result<LayoutState> MaintenanceClient::install_layout(const std::string& layout) const {
  const auto send_layout = [&](SecureStream& stream) {
    stream.send_message(layout);
    return decode_maintenance_message<LayoutState>(
        stream.receive_message(kMaxMaintenanceReplyBytes));
  };
  return send_request<LayoutState>({MaintenanceVerb::kInstallLayout, process_name_}, send_layout)
      .and_then(check_layout_state);
}

Result<LoadedLinks> MaintenanceClient::measure_loaded_links() const {
  return request_message<LoadedLinks>(MaintenanceVerb::kMeasureLoad);
}

Result<ClockReading> MaintenanceClient::read_clock() const {
  const auto exchange_readings = [](SecureStream& stream) -> Result<ClockReading> {
    std::vector<ClockReading> readings;
    while (readings.size() < kClockReadingCount) {
      const LocalTime sent_at = read_slewed_clock();
      stream.send_message({});
      const std::string reply = stream.receive_message(kMaxMaintenanceReplyBytes);
      const LocalTime replied_at = read_slewed_clock();
      const auto time_ns = decode_maintenance_message<std::int64_t>(reply);
      if (!time_ns) return tl::unexpected(time_ns.error());
      readings.push_back({sent_at, LocalTime(*time_ns * 1ns), replied_at});
    }
    return std::ranges::min(readings, {}, [](const ClockReading& reading) {
      return reading.replied_at - reading.sent_at;
    });
  };
  return send_request<ClockReading>({MaintenanceVerb::kReadClock, process_name_},
                                    exchange_readings);
}

Result<std::string> MaintenanceClient::record_trace(const std::stop_token& stop) const {
  const auto receive_trace = [&](SecureStream& stream) -> Result<std::string> {
    const auto receive_part = [&] { return stream.receive_message(kMaxMaintenanceReplyBytes); };
    if (!decode_maintenance_message<bool>(receive_part()).value_or(false))
      return make_error("another client is tracing {}", endpoint_.name);
    while (!wait_for_stop(stop, kBulkTransferTimeout / 4)) stream.send_message({});
    stream.send_message("finish");
    std::string trace;
    for (auto part = receive_part(); !part.empty(); part = receive_part()) trace += part;
    return trace;
  };
  return send_request<std::string>({MaintenanceVerb::kTrace, process_name_}, receive_trace);
}

Result<EndpointState> MaintenanceClient::propose_assignment(
    const HostAssignment& assignment) const {
  return request_message<EndpointState>(MaintenanceVerb::kAssign, assignment);
}

Result<std::string> MaintenanceClient::read_recent_log() const {
  return send_request<std::string>(
      {MaintenanceVerb::kReadLog, process_name_},
      [](SecureStream& stream) { return stream.receive_message(kMaxMaintenanceReplyBytes); });
}

Result<EndpointState> MaintenanceClient::shut_down_process() const {
  return request_message<EndpointState>(MaintenanceVerb::kShutDown);
}

Result<EndpointState> MaintenanceClient::restart_process() const {
  return request_message<EndpointState>(MaintenanceVerb::kRestart);
}

Result<bool> MaintenanceClient::run_with_restart_lock(const LockedTask& run_task) const {
  return send_request<bool>(
      {MaintenanceVerb::kLockRestarts, process_name_}, [&](SecureStream& stream) {
        auto is_locked =
            decode_maintenance_message<bool>(stream.receive_message(kMaxMaintenanceReplyBytes));
        if (is_locked.value_or(false)) run_task([&] { stream.send_message({}); });
        return is_locked;
      });
}

Result<std::uint64_t> MaintenanceClient::collect_logs(const std::filesystem::path& data_directory,
                                                      std::optional<ShowFrame> first_tick) const {
  const auto verb = first_tick ? MaintenanceVerb::kCollectFrom : MaintenanceVerb::kCollect;
  return send_request<std::uint64_t>({verb, process_name_}, [&](SecureStream& stream) {
    if (first_tick) stream.send_message(encode_maintenance_message(first_tick->value));
    return receive_logs(stream, data_directory);
  });
}

Result<std::uint64_t> MaintenanceClient::collect_frame_logs(
    const HostAssignment& assignment, const std::filesystem::path& data_directory) const {
  return send_request<std::uint64_t>(
      {MaintenanceVerb::kCollectFrames, process_name_, assignment},
      [&](SecureStream& stream) { return receive_logs(stream, data_directory); });
}

SecureStream MaintenanceClient::open_media_stream(const StopSignal& stop) const {
  const auto addresses = unwrap_result(resolve_rig_host(
      config_, endpoint_, endpoint_.cluster_port + kDeferredPortOffset, connect_timeout_));
  return open_maintenance_stream(config_, {MaintenanceVerb::kPushMedia, process_name_}, {},
                                 addresses, connect_timeout_, stop);
}

SecureStream open_maintenance_stream(const ClusterConfig& config, const MaintenanceRequest& request,
                                     const HostAddresses& sources,
                                     const HostAddresses& destinations, Duration timeout,
                                     const StopSignal& stop) {
  SecureStream stream(open_connection(sources, destinations, timeout, stop), config.maintenance_key,
                      Connection::Side::kClient, timeout);
  std::ignore = stream.receive_message(0);
  stream.send_message(encode_maintenance_message(request));
  return stream;
}

HostTable fetch_host_table(const ClusterConfig& config, std::span<const NodeId> endpoints,
                           Duration timeout) {
  return merge_states(config, config.hosts, fetch_states(config, endpoints, timeout));
}

bool is_on_unknown_spare(const ClusterConfig& config, NodeId node) {
  const std::string spare = config.hosts.get_assignment(node).spare;
  if (spare.empty() || find_endpoint(config, spare)) return false;
  std::vector<NodeId> endpoints;
  for (const NodeId peer : config.rig.list_voters_and_sinks()) {
    if (peer != node) endpoints.push_back(get_assigned_endpoint(config, config.hosts, peer));
  }
  const auto states = fetch_states(config, endpoints, kRefreshTimeout);
  const auto knowing_count = std::ranges::count_if(states, [&](const EndpointState& state) {
    return state.spare_names && std::ranges::count(*state.spare_names, spare) > 0;
  });
  return 2 * knowing_count > std::ssize(states);
}

HostTable fetch_current_hosts(const ClusterConfig& config, HostTable hosts, Duration timeout) {
  std::vector<NodeId> endpoints = config.rig.list_nodes(Role::kVoter);
  for (const NodeConfig& spare : config.spares) endpoints.push_back(spare.id);
  // A sink that has returned to its own host must be found even if no voter answers.
  for (const NodeId sink : config.rig.list_sinks()) {
    if (get_assigned_endpoint(config, hosts, sink) != sink) endpoints.push_back(sink);
  }
  const auto states = fetch_states(config, endpoints, timeout);
  // In any other directory the file belongs to a node, and is part of its backup.
  if (config.profile == DirectoryProfile::kOperator && has_lost_assignment(config, hosts, states)) {
    remove_replacements_file(config);
    hosts = {};
  }
  return merge_states(config, std::move(hosts), states);
}

void refresh_host_table(ClusterConfig& config) {
  if (!config.spares.empty())
    apply_host_table(config, fetch_current_hosts(config, config.hosts, kRefreshTimeout));
}

Result<ClusterConfig> load_current_config(const std::filesystem::path& directory) {
  auto config = load_client_config(directory);
  if (config) refresh_host_table(*config);
  return config;
}

}  // namespace cuelock
