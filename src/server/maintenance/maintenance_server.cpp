#include "maintenance/maintenance_server.h"

#include "config/cluster_file.h"
#include "config/rig_layout.h"
#include "maintenance/host_inspection.h"
#include "maintenance/link_measurement.h"
#include "maintenance/log_transfer.h"
#include "maintenance/maintenance_client.h"
#include "maintenance/recent_log.h"
#include "system/clock.h"

namespace cuelock {
namespace {

void send_clock_readings(SecureStream& stream) {
  for (int count = 0; count < kClockReadingCount; ++count) {
    std::ignore = stream.receive_message(0);
    stream.send_message(
        encode_maintenance_message<std::int64_t>(read_slewed_clock().time_since_epoch() / 1ns));
  }
}

LayoutState get_layout_state(const LocalEndpoint& endpoint) {
  const ClusterConfig& config = endpoint.config;
  const auto installed = read_cluster_file(config.directory);
  if (!installed) return {.error = installed.error().message};
  return {.installed_layout = format_layout(*installed),
          .table_hash = hash_node_table(config),
          .view_hash = hash_surface_view(config, endpoint.settings.id)};
}

SecureStream open_peer_stream(const LocalEndpoint& endpoint, NodeId peer, const StopSignal& stop) {
  const ClusterConfig& config = endpoint.config;
  return open_maintenance_stream(config,
                                 {MaintenanceVerb::kPushMedia, config.get_process_name(peer)},
                                 endpoint.get_source_addresses(),
                                 get_deferred_addresses(endpoint.resolver.get_addresses(peer)),
                                 kMaintenanceConnectTimeout, stop);
}

}  // namespace

MaintenanceServer::MaintenanceServer(const LocalEndpoint& endpoint, Incarnation incarnation,
                                     std::function<void()> on_input)
    : endpoint_(endpoint),
      incarnation_(incarnation),
      on_input_(std::move(on_input)),
      announcer_(endpoint),
      media_replica_(endpoint.config, endpoint.settings.id,
                     std::bind_front(open_peer_stream, std::cref(endpoint))) {
  for (const sockaddr_in& address : get_deferred_addresses(endpoint.addresses)) {
    if (!is_resolved(address)) continue;
    acceptors_.emplace_back(
        "maintenance", address, [](in_addr) { return true; },
        std::bind_front(&MaintenanceServer::serve_connection, this));
  }
}

std::optional<HostAssignment> MaintenanceServer::take_proposal() {
  if (!has_proposal_) return std::nullopt;
  const std::scoped_lock lock(proposal_mutex_);
  has_proposal_ = false;
  return proposal_;
}

void MaintenanceServer::serve_connection(Connection connection, const StopSignal& stop,
                                         std::atomic<bool>& is_authenticated) {
  SecureStream stream(std::move(connection), endpoint_.config.maintenance_key,
                      Connection::Side::kServer, kHandshakeTimeout);
  stream.send_message({});
  const auto request = decode_maintenance_message<MaintenanceRequest>(
      stream.receive_message(kMaxMaintenanceRequestBytes));
  if (!request || request->endpoint != endpoint_.config.get_process_name(endpoint_.settings.id))
    return;
  is_authenticated = true;
  stream.set_timeout(kBulkTransferTimeout);
  if (request->verb == MaintenanceVerb::kInspect) {
    send_inspection(stream);
  } else if (request->verb == MaintenanceVerb::kInspectTls) {
    stream.send_message(encode_maintenance_message(inspect_tls(endpoint_.config)));
  } else if (request->verb == MaintenanceVerb::kCollect) {
    send_node_logs(stream, {}, stop);
  } else if (request->verb == MaintenanceVerb::kCollectFrom) {
    const auto first_tick = decode_maintenance_message<std::int64_t>(
        stream.receive_message(kMaxMaintenanceRequestBytes));
    if (first_tick) send_node_logs(stream, ShowFrame(*first_tick), stop);
  } else if (request->verb == MaintenanceVerb::kCollectFrames) {
    send_former_frame_logs(stream, request->assignment, stop);
  } else if (request->verb == MaintenanceVerb::kReadLog) {
    send_recent_log(stream, endpoint_.config, endpoint_.settings);
  } else if (request->verb == MaintenanceVerb::kLockRestarts) {
    hold_restart_lock(stream);
  } else if (request->verb == MaintenanceVerb::kReadClock) {
    send_clock_readings(stream);
  } else if (request->verb == MaintenanceVerb::kTrace) {
    trace_exchange_.serve_client(stream, on_input_);
  } else if (request->verb == MaintenanceVerb::kPushMedia) {
    media_replica_.serve_client(stream, stop);
  } else if (request->verb == MaintenanceVerb::kGetLayout) {
    stream.send_message(encode_maintenance_message(get_layout_state(endpoint_)));
  } else if (request->verb == MaintenanceVerb::kInstallLayout) {
    const auto result = install_layout(endpoint_.config.directory,
                                       stream.receive_message(kMaxMaintenanceReplyBytes));
    stream.send_message(encode_maintenance_message(
        result ? get_layout_state(endpoint_) : LayoutState{.error = result.error().message}));
  } else if (request->verb == MaintenanceVerb::kMeasureLoad) {
    stream.send_message(
        encode_maintenance_message(measure_loaded_links(endpoint_, announcer_.get_hosts())));
  } else {
    std::vector<std::string> spare_names;
    for (const NodeConfig& spare : endpoint_.config.spares) spare_names.push_back(spare.name);
    // The reply comes first, because a restart closes the connection.
    stream.send_message(encode_maintenance_message(
        EndpointState{endpoint_.node, incarnation_, announcer_.get_hosts().list_assignments(),
                      std::string(get_program_version()), spare_names}));
    forward_request(*request);
  }
}

void MaintenanceServer::hold_restart_lock(SecureStream& stream) {
  const std::unique_lock lock(restart_mutex_, std::try_to_lock);
  stream.send_message(encode_maintenance_message(lock.owns_lock()));
  stream.set_timeout(kRestartLockTimeout);
  // The end of the connection throws.
  while (lock.owns_lock()) std::ignore = stream.receive_message(0);
}

void MaintenanceServer::send_inspection(SecureStream& stream) const {
  HostInspection inspection = inspect_host(endpoint_, announcer_.get_hosts());
  if (const Duration error = clock_error_; error != kNoClock) {
    inspection.clock_error_us = error / 1us;
  }
  stream.send_message(encode_maintenance_message(inspection));
}

void MaintenanceServer::send_node_logs(SecureStream& stream, ShowFrame first_tick,
                                       const StopSignal& stop) const {
  if (!endpoint_.node) return;
  const HostBudget budget(endpoint_.config.get_budget_path());
  auto& schedules = budget.get_schedules();
  send_logs(stream, endpoint_.config.get_node(*endpoint_.node).data_directory, first_tick,
            {schedules.upload, schedules.pause_end, kCollectBytesPerSecond}, stop);
}

void MaintenanceServer::send_former_frame_logs(SecureStream& stream,
                                               const HostAssignment& assignment,
                                               const StopSignal& stop) const {
  const ClusterConfig& config = endpoint_.config;
  if (!config.rig.is_sink(assignment.node)) return;
  const HostBudget budget(config.get_budget_path());
  auto& schedules = budget.get_schedules();
  send_frame_logs(stream, get_generation_directory(config, endpoint_.settings, assignment),
                  {schedules.upload, schedules.pause_end, kCollectBytesPerSecond}, stop);
}

void MaintenanceServer::forward_request(const MaintenanceRequest& request) {
  if (request.verb == MaintenanceVerb::kGetState) return;
  if (request.verb == MaintenanceVerb::kRestart || request.verb == MaintenanceVerb::kShutDown) {
    stop_request_ = request.verb;
  } else {
    const std::scoped_lock lock(proposal_mutex_);
    proposal_ = request.assignment;
    has_proposal_ = true;
  }
  on_input_();
}

}  // namespace cuelock
