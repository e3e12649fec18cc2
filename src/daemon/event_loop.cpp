#include "daemon/event_loop.h"

#include <poll.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

Incarnation generate_incarnation() {
  Incarnation incarnation;
  while (incarnation == Incarnation())
    randombytes_buf(&incarnation.value, sizeof incarnation.value);
  return incarnation;
}

}  // namespace

EventLoop::EventLoop(const ClusterConfig& config, NodeId id, std::span<const sockaddr_in> addresses,
                     const TerminationSignal& termination)
    : termination_(termination),
      context_{config.rig, id, generate_incarnation(), read_monotonic_clock()},
      transport_(context_, config.cluster_key, addresses) {}

void EventLoop::run_steps(Node& node, const std::function<void()>& poll_node) {
  for (bool running = true; running; running = wait_for_input()) {
    transport_.receive_messages(node);
    if (has_probe_error_) transport_.receive_probe_error(node);
    context_.wake_time = kDistantFuture;
    poll_node();
    transport_.send_messages();
    log_events();
  }
}

bool EventLoop::wait_for_input() {
  std::array<pollfd, 4> descriptors{{{transport_.get_descriptor(), POLLIN},
                                     {notifier_.get_descriptor(), POLLIN},
                                     {termination_.get_descriptor(), POLLIN},
                                     {transport_.get_probe_descriptor()}}};

  // Deferred messages leave while there is nothing else to do.
  for (bool sending = true; sending;) {
    sending = transport_.send_deferred();
    const auto remaining = context_.wake_time - read_monotonic_clock();
    const auto timeout = to_timespec(sending ? Duration() : remaining);
    const int result = ::ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
    if (errno != EINTR) check_system_call(result, "ppoll");
    sending = sending && result == 0 && remaining > Duration();
  }
  if (descriptors[1].revents != 0) notifier_.consume_notifications();
  has_probe_error_ = descriptors[3].revents != 0;
  return descriptors[2].revents == 0;
}

void EventLoop::log_events() {
  auto& events = context_.events;
  while (!events.empty()) {
    const auto name = events.front();
    spdlog::info("event={} count={}", name, std::erase(events, name));
  }
}

}  // namespace cuelock
