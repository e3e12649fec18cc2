#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "client/node_status.h"

namespace cuelock {

struct StatusResponse {
  Result<NodeStatus> status;
  /// The node sent an HTTP response, which may be an error.
  bool is_reachable = false;
};

/// The latest result of each node that has one.
using StatusResponses = std::map<NodeId, StatusResponse>;

/// Polls each node on its own thread, so that one that does not answer delays no other.
class StatusPoller {
 public:
  static constexpr Duration kPollInterval = 20ms;

  /// Must return soon after a stop request, because the destructor waits for it.
  using Fetcher = std::function<StatusResponse(NodeId, const std::stop_token&)>;
  using Condition = std::function<bool(const StatusResponses&)>;

  explicit StatusPoller(Fetcher fetch_status) : fetch_status_(std::move(fetch_status)) {}

  void add_node(NodeId node);
  /// Returns when `condition` is true, or else after `timeout`.
  StatusResponses wait_until(const Condition& condition, std::optional<Duration> timeout = {});

 private:
  void poll_node(const std::stop_token& stop, NodeId node);

  Fetcher fetch_status_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  StatusResponses responses_;
  std::vector<std::jthread> threads_;
};

}  // namespace cuelock
