#pragma once

#include <atomic>
#include <functional>
#include <list>

#include "maintenance/host_announcer.h"
#include "maintenance/messages.h"
#include "maintenance/trace_exchange.h"
#include "transfer/connection_acceptor.h"
#include "transfer/media_replica.h"
#include "transfer/secure_stream.h"

namespace cuelock {

/// Answers `preflight`, `replace`, `restart`, `collect` and `media push` on low-priority threads.
/// Its public methods are for the protocol thread, and take a lock only for a replacement or a
/// trace.
class MaintenanceServer {
 public:
  /// `on_input` must cause the protocol thread to call `take_proposal` and `get_stop_request`.
  /// Throws std::system_error if it cannot listen.
  MaintenanceServer(const LocalEndpoint& endpoint, Incarnation incarnation,
                    std::function<void()> on_input);

  void set_hosts(const HostTable& hosts) { announcer_.set_hosts(hosts); }
  void set_clock_error(std::optional<Duration> error) {
    clock_error_.store(error.value_or(kNoClock), std::memory_order_relaxed);
  }
  /// The last assignment that a client has asked for. Clients repeat theirs until it commits.
  [[nodiscard]] std::optional<HostAssignment> take_proposal();
  /// kRestart or kShutDown.
  [[nodiscard]] std::optional<MaintenanceVerb> get_stop_request() const { return stop_request_; }
  [[nodiscard]] TraceExchange& get_trace_exchange() { return trace_exchange_; }

 private:
  static constexpr Duration kNoClock = Duration::max();

  void serve_connection(Connection connection, const StopSignal& stop,
                        std::atomic<bool>& is_authenticated);
  void hold_restart_lock(SecureStream& stream);
  void send_inspection(SecureStream& stream) const;
  void send_node_logs(SecureStream& stream, ShowFrame first_tick, const StopSignal& stop) const;
  void send_former_frame_logs(SecureStream& stream, const HostAssignment& assignment,
                              const StopSignal& stop) const;
  void forward_request(const MaintenanceRequest& request);

  const LocalEndpoint& endpoint_;
  const Incarnation incarnation_;
  const std::function<void()> on_input_;
  HostAnnouncer announcer_;
  std::atomic<Duration> clock_error_ = kNoClock;
  std::atomic<std::optional<MaintenanceVerb>> stop_request_;
  std::atomic<bool> has_proposal_ = false;
  std::mutex restart_mutex_;
  std::mutex proposal_mutex_;
  HostAssignment proposal_;
  TraceExchange trace_exchange_;
  MediaReplica media_replica_;
  std::list<ConnectionAcceptor> acceptors_;
};

}  // namespace cuelock
