#pragma once

#include <sys/resource.h>

#include <functional>

#include "daemon/messenger.h"
#include "daemon/tracer.h"
#include "maintenance/maintenance_server.h"
#include "system/notifier.h"

namespace cuelock {

/// The sum of the user time and the system time.
[[nodiscard]] Duration get_cpu_time(const rusage& usage);

/// The protocol thread of a node: it waits for datagrams, other threads and the node's deadline.
class EventLoop {
 public:
  EventLoop(const LocalEndpoint& endpoint, const TerminationSignal& termination);

  [[nodiscard]] NodeContext& get_context() { return context_; }
  [[nodiscard]] MaintenanceServer& get_maintenance() { return maintenance_; }
  /// Null unless `run_steps` is running with tracing enabled.
  [[nodiscard]] Tracer* get_tracer() { return tracer_.get(); }
  [[nodiscard]] ClusterStatus add_traffic_status(ClusterStatus status) const {
    messenger_.describe_traffic(status);
    return status;
  }
  /// A function with which any thread causes another step.
  [[nodiscard]] std::function<void()> make_waker() const {
    return [this] { notifier_.notify(); };
  }

  /// Runs until SIGINT, SIGTERM, a restart request, or a new assignment of this endpoint. Each step
  /// delivers the messages to `node`, calls `poll_node` and sends what the node has produced.
  void run_steps(Node& node, const std::function<void()>& poll_node);
  /// Makes `run_steps` return after this step. The daemon then starts the node again.
  void end_incarnation() { has_ended_ = true; }

 private:
  bool handle_host_datagram(std::string_view datagram, std::size_t network);
  /// Applies changes of the HostTable and of addresses. Returns false if this endpoint has a new
  /// assignment or address.
  bool follow_hosts();
  /// Returns false on a termination signal or a restart request.
  bool wait_for_input();
  void log_events();
  void apply_trace_command(Node& node);
  void end_activity(std::optional<TraceEvent> activity) {
    if (tracer_) tracer_->end_activity(activity);
  }
  /// CPU time, unlike elapsed time, tells slow computation from a stall of the host.
  void log_slow_step();

  const LocalEndpoint& endpoint_;
  const TerminationSignal& termination_;
  NodeContext context_;
  Messenger messenger_;
  std::unique_ptr<Tracer> tracer_;
  Notifier notifier_;
  std::array<bool, kMaxNetworkCount> has_probe_error_{};
  bool has_ended_ = false;
  rusage thread_usage_{};  ///< At the end of the previous step.
  std::int64_t host_revision_ = 0;
  std::int64_t address_revision_ = 0;
  MaintenanceServer maintenance_;
};

}  // namespace cuelock
