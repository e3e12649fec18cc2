#pragma once

#include <mutex>
#include <thread>

#include "maintenance/local_endpoint.h"
#include "runtime/redundant_socket.h"
#include "system/notifier.h"

namespace cuelock {

/// Shares the protocol thread's HostTable with other threads, stores it, and repeats it to every
/// endpoint. Repetition without acknowledgements reaches an endpoint however it has missed or
/// forgotten an assignment. The players of a rig without spares start no thread.
class HostAnnouncer {
 public:
  explicit HostAnnouncer(const LocalEndpoint& endpoint);
  ~HostAnnouncer() { stop_.request_stop(); }

  void set_hosts(const HostTable& hosts);
  [[nodiscard]] HostTable get_hosts() const;

 private:
  void run_announcer();
  void store_hosts(const HostTable& hosts);
  void send_assignments(const HostTable& hosts);

  const LocalEndpoint& endpoint_;
  mutable std::mutex mutex_;
  HostTable hosts_;
  std::int64_t stored_revision_ = 0;
  std::optional<RedundantSocket> socket_;
  Notifier changed_;
  StopSignal stop_;
  std::jthread thread_;
};

}  // namespace cuelock
