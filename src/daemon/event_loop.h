#pragma once

#include <functional>

#include "config/cluster_config.h"
#include "daemon/transport.h"
#include "system/notifier.h"

namespace cuelock {

/// The protocol thread of a node: it waits for datagrams, other threads and the node's deadline.
class EventLoop {
 public:
  EventLoop(const ClusterConfig& config, NodeId id, std::span<const sockaddr_in> addresses,
            const TerminationSignal& termination);

  [[nodiscard]] NodeContext& get_context() { return context_; }
  /// A function with which any thread causes another step.
  [[nodiscard]] std::function<void()> make_waker() const {
    return [this] { notifier_.notify(); };
  }

  /// Runs until SIGINT or SIGTERM. Each step delivers the messages to `node`, calls `poll_node` and
  /// sends what the node has produced.
  void run_steps(Node& node, const std::function<void()>& poll_node);

 private:
  /// Returns false on a termination signal.
  bool wait_for_input();
  void log_events();

  const TerminationSignal& termination_;
  NodeContext context_;
  Transport transport_;
  Notifier notifier_;
  bool has_probe_error_ = false;
};

}  // namespace cuelock
