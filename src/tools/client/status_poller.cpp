#include "client/status_poller.h"

namespace cuelock {

void StatusPoller::add_node(NodeId node) {
  threads_.emplace_back([this, node](const std::stop_token& stop) { poll_node(stop, node); });
}

StatusResponses StatusPoller::wait_until(const Condition& condition,
                                         std::optional<Duration> timeout) {
  std::unique_lock lock(mutex_);
  const auto is_met = [&] { return condition(responses_); };
  if (timeout) {
    changed_.wait_for(lock, *timeout, is_met);
  } else {
    changed_.wait(lock, is_met);
  }
  return responses_;
}

void StatusPoller::poll_node(const std::stop_token& stop, NodeId node) {
  while (!stop.stop_requested()) {
    StatusResponse response;
    try {
      response = fetch_status_(node, stop);
    } catch (const std::exception& error) {
      response.status = make_error("{}", error.what());
    }
    std::unique_lock lock(mutex_);
    responses_[node] = std::move(response);
    changed_.notify_all();
    changed_.wait_for(lock, stop, kPollInterval, [] { return false; });
  }
}

}  // namespace cuelock
