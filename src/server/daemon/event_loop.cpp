#include "daemon/event_loop.h"

#include <poll.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "maintenance/host_datagram.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Half of a frame at 60 frames per second.
constexpr Duration kSlowStepCpuTime = 8ms;

rusage read_thread_usage() {
  rusage usage{};
  check_system_call(::getrusage(RUSAGE_THREAD, &usage), "getrusage");
  return usage;
}

/// An idle endpoint has an id that no node sends to, whose index follows those of the nodes.
NodeContext make_context(const LocalEndpoint& endpoint) {
  const ClusterConfig& config = endpoint.config;
  const NodeId id = endpoint.node.value_or(config.rig.get_sink(config.rig.sink_count));
  std::uint64_t random_bits = 0;
  randombytes_buf(&random_bits, sizeof random_bits);
  return {.rig = config.rig,
          .id = id,
          .incarnation = make_incarnation(config.hosts.get_assignment(id).generation, random_bits),
          .now = read_monotonic_clock(),
          .hosts = config.hosts};
}

/// Indexed by `Rig::get_node_index`, which also has a value for an idle endpoint.
std::vector<HostAddresses> list_node_addresses(const LocalEndpoint& endpoint) {
  std::vector<HostAddresses> addresses;
  for (const NodeConfig& node : endpoint.config.nodes) {
    addresses.push_back(node.id == endpoint.node
                            ? endpoint.addresses
                            : endpoint.get_node_addresses(endpoint.config.hosts, node.id));
  }
  addresses.push_back(endpoint.addresses);
  return addresses;
}

}  // namespace

Duration get_cpu_time(const rusage& usage) {
  return std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

EventLoop::EventLoop(const LocalEndpoint& endpoint, const TerminationSignal& termination)
    : endpoint_(endpoint),
      termination_(termination),
      context_(make_context(endpoint)),
      messenger_(context_, endpoint.config.cluster_key, list_node_addresses(endpoint),
                 std::bind_front(&EventLoop::handle_host_datagram, this)),
      maintenance_(endpoint, context_.incarnation, make_waker()) {}

void EventLoop::run_steps(Node& node, const std::function<void()>& poll_node) {
  const bool has_trace_file = endpoint_.node && std::getenv(kTraceVariable) != nullptr;
  if (has_trace_file) tracer_ = std::make_unique<Tracer>(context_, node);
  end_activity(std::nullopt);
  thread_usage_ = read_thread_usage();
  // No message is received between a change of the HostTable by the node and its enforcement.
  for (bool running = follow_hosts(); running;
       running = !has_ended_ && follow_hosts() && wait_for_input()) {
    apply_trace_command(node);
    context_.wall_time = read_wall_time();
    messenger_.receive_messages(tracer_ ? *tracer_ : node);
    end_activity(TraceEvent::kReceiving);
    for (std::size_t network = 0; network < kMaxNetworkCount; ++network) {
      if (has_probe_error_.at(network)) messenger_.receive_probe_error(node, network);
    }
    context_.wake_time = kDistantFuture;
    poll_node();
    if (tracer_) {
      tracer_->observe_outbox();
      tracer_->observe_counts(messenger_.get_datagram_counts());
      tracer_->end_activity(TraceEvent::kComputing);
    }
    messenger_.send_messages();
    log_events();
    log_slow_step();
  }
  if (const auto tracer = std::move(tracer_); tracer && has_trace_file) {
    write_file(endpoint_.config.get_node(context_.id).data_directory / kTraceFileName,
               tracer->encode_records());
  }
}

void EventLoop::apply_trace_command(Node& node) {
  TraceExchange& exchange = maintenance_.get_trace_exchange();
  const auto command = exchange.take_command();
  if (command == TraceExchange::Command::kStart) {
    tracer_ = std::make_unique<Tracer>(context_, node);
    end_activity(std::nullopt);
  } else if (command == TraceExchange::Command::kFinish) {
    exchange.deliver_trace([tracer = std::shared_ptr(std::move(tracer_))] {
      return tracer ? tracer->encode_records() : std::string();
    });
  }
}

bool EventLoop::handle_host_datagram(std::string_view datagram, std::size_t network) {
  const auto content = open_host_datagram(endpoint_.config.cluster_key, datagram);
  // Messages for a node may reach an idle endpoint before or after its assignment.
  if (!content) return !endpoint_.node;
  if (const auto* probe = std::get_if<LinkProbe>(&*content)) {
    messenger_.send_datagram(network, probe->reply_address, datagram);
    return true;
  }
  const auto& assignment = std::get<HostAssignment>(*content);
  if (!context_.rig.has_node(assignment.node)) return false;
  context_.hosts.merge_assignment(assignment);
  return true;
}

bool EventLoop::follow_hosts() {
  const HostTable& hosts = context_.hosts;
  const auto address_revision = endpoint_.resolver.get_revision();
  if (std::exchange(address_revision_, address_revision) != address_revision) {
    if (endpoint_.has_new_address()) return false;
    for (const NodeConfig& node : endpoint_.config.nodes)
      messenger_.set_addresses(node.id, endpoint_.get_node_addresses(hosts, node.id));
  }
  if (std::exchange(host_revision_, hosts.get_revision()) == hosts.get_revision()) return true;
  for (const HostAssignment& assignment : hosts.list_assignments()) {
    messenger_.move_node(assignment, endpoint_.get_node_addresses(hosts, assignment.node));
  }
  maintenance_.set_hosts(hosts);
  const ClusterConfig& config = endpoint_.config;
  const NodeId id = endpoint_.settings.id;
  const auto node = find_assigned_node(config, hosts, id);
  // An endpoint that is idle because of an unknown spare stays so until its node moves again.
  if (node == id && !endpoint_.node)
    return hosts.get_assignment(id) == config.hosts.get_assignment(id);
  return node == endpoint_.node && !hosts.is_replaced(context_.id, context_.incarnation);
}

bool EventLoop::wait_for_input() {
  std::array<pollfd, 6> descriptors{{{notifier_.get_descriptor(), POLLIN},
                                     {termination_.get_descriptor(), POLLIN},
                                     {messenger_.get_probe_descriptor(0)},
                                     {messenger_.get_probe_descriptor(1)},
                                     {messenger_.get_descriptor(0), POLLIN},
                                     {messenger_.get_descriptor(1), POLLIN}}};

  // Deferred messages leave while there is nothing else to do.
  for (bool sending = true; sending;) {
    sending = messenger_.send_deferred();
    end_activity(TraceEvent::kSending);
    const auto remaining = get_kernel_timeout(context_.wake_time);
    const auto timeout = to_timespec(sending ? Duration() : remaining);
    const int result = ::ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
    if (errno != EINTR) check_system_call(result, "ppoll");
    end_activity(std::nullopt);
    sending = sending && result == 0 && remaining > Duration();
  }
  if (descriptors[0].revents != 0) notifier_.consume_notifications();
  has_probe_error_ = {descriptors[2].revents != 0, descriptors[3].revents != 0};
  return descriptors[1].revents == 0 && !maintenance_.get_stop_request();
}

void EventLoop::log_events() {
  auto& events = context_.events;
  while (!events.empty()) {
    const auto name = events.front();
    spdlog::info("event={} count={}", name, std::erase(events, name));
  }
}

void EventLoop::log_slow_step() {
  const rusage previous = std::exchange(thread_usage_, read_thread_usage());
  const auto cpu_time = get_cpu_time(thread_usage_) - get_cpu_time(previous);
  if (cpu_time < kSlowStepCpuTime) return;
  spdlog::info("event=slow_step cpu_us={} preemptions={} page_faults={}", cpu_time / 1us,
               thread_usage_.ru_nivcsw - previous.ru_nivcsw,
               thread_usage_.ru_minflt - previous.ru_minflt);
}

}  // namespace cuelock
