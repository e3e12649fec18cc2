// Sends what web/node_link.js sends, for many open pages.

#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <future>
#include <list>

#include "benchmark/harness/phase_comparison.h"
#include "benchmark/results/resource_usage.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "system/tcp_endpoint.h"

namespace cuelock {
namespace {

namespace asio = boost::asio;

constexpr int kPageCount = 20;
constexpr int kSubscriberCount = 1000;
constexpr Duration kSubscriberCueInterval = 20ms;
constexpr Duration kStatusEventInterval = 100ms;
constexpr Duration kPollInterval = 2s;

/// A page's connection to one node.
class NodeLink {
 public:
  NodeLink(asio::io_context& context, const ClusterConfig& config, NodeId node_id)
      : socket_(context), timer_(context) {
    const NodeConfig& node = config.get_node(node_id);
    socket_.next_layer().connect(unwrap_result(resolve_endpoint(node.host, node.http_port)));
    socket_.handshake(node.host, "/v1/websocket");
    send_message(fmt::format(R"({{"type":"authenticate","token":"{}"}})", config.operator_token));
  }

  void subscribe_to_topic(std::string_view topic) {
    send_message(fmt::format(R"({{"type":"subscribe","topics":["{}","decisions"]}})", topic));
  }

  void subscribe_to_events() {
    subscribe_to_topic("output_changes");
    send_message(R"({"type":"request","id":1,"method":"GET","path":"/v1/show"})");
  }

  void poll_status(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait([this](boost::system::error_code /*never cancelled while running*/) {
      send_message(R"({"type":"request","id":1,"method":"GET","path":"/v1/status"})");
      poll_status(kPollInterval);
    });
  }

  /// The context's `run_for` throws if the node closes the connection.
  void read_messages() {
    socket_.async_read(buffer_, std::bind_front(&NodeLink::handle_message, this));
  }

  [[nodiscard]] std::int64_t get_status_event_count() const { return status_event_count_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  void send_message(std::string_view text) { socket_.write(asio::buffer(text)); }

  void handle_message(boost::system::error_code error, std::size_t byte_count) {
    if (error) throw std::runtime_error("a console's WebSocket failed: " + error.message());
    const std::string_view text(static_cast<const char*>(buffer_.cdata().data()), byte_count);
    if (text.starts_with(R"({"type":"status)")) ++status_event_count_;
    byte_count_ += byte_count;
    buffer_.clear();
    read_messages();
  }

  boost::beast::websocket::stream<asio::ip::tcp::socket, false> socket_;
  boost::beast::flat_buffer buffer_;
  asio::steady_timer timer_;
  std::int64_t status_event_count_ = 0;
  std::size_t byte_count_ = 0;
};

/// Returns the number of status events that the pages received. Their subscriptions are spread over
/// the voters; that of the page that never reads is on `leader`.
std::int64_t run_pages(const ClusterConfig& config, NodeId leader, Duration duration) {
  asio::io_context context;
  std::list<NodeLink> links;
  links.emplace_back(context, config, leader).subscribe_to_events();
  for (int page = 0; page < kPageCount; ++page) {
    for (const NodeId node : config.rig.list_voters_and_sinks()) {
      NodeLink& link = links.emplace_back(context, config, node);
      if (node.value == page % config.rig.voter_count) {
        link.subscribe_to_events();
      } else {
        link.poll_status(kPollInterval * page / kPageCount);
      }
      link.read_messages();
    }
  }
  context.run_for(duration);
  std::int64_t event_count = 0;
  for (const NodeLink& link : links) event_count += link.get_status_event_count();
  return event_count;
}

/// Sends single cues while kSubscriberCount clients subscribe to `topic` on `voter`. Appends the
/// traffic of one subscriber to `figures`.
TimeInterval run_subscriber_phase(Benchmark& benchmark, NodeId voter, const std::string& topic,
                                  std::vector<Figure>& figures) {
  benchmark.get_progress().print_event("Phase: " + topic);
  asio::io_context context;
  std::list<NodeLink> links;
  while (links.size() < kSubscriberCount)
    links.emplace_back(context, benchmark.get_config(), voter).read_messages();
  for (auto& link : links) link.subscribe_to_topic(topic);
  const auto sum_links = [&](auto get_count) {
    double sum = 0;
    for (const auto& link : links) sum += static_cast<double>(std::invoke(get_count, link));
    return sum;
  };
  // The first messages are complete, whatever the topic.
  context.run_for(1s);
  const auto initial_byte_count = sum_links(&NodeLink::get_byte_count);
  const auto initial_event_count = sum_links(&NodeLink::get_status_event_count);
  const auto duration = benchmark.get_options().get_duration();
  CpuMeter cpu_meter;
  cpu_meter.sample_process(benchmark.get_cluster().get_pid(voter));
  const auto interval = benchmark.start_load(
      {.burst_count = static_cast<std::size_t>(duration / kSubscriberCueInterval),
       .burst_interval = kSubscriberCueInterval});
  context.run_for(duration);
  cpu_meter.sample_process(benchmark.get_cluster().get_pid(voter));
  benchmark.wait_for_replies();
  const auto link_seconds = kSubscriberCount * std::chrono::duration<double>(duration).count();
  const auto byte_count = sum_links(&NodeLink::get_byte_count) - initial_byte_count;
  const auto event_count = sum_links(&NodeLink::get_status_event_count) - initial_event_count;
  figures.push_back(make_decimal_figure(topic + "_kbit_s", byte_count / 125 / link_seconds, 0));
  figures.push_back(make_decimal_figure(topic + "_per_s", event_count / link_seconds, 1));
  figures.push_back(make_decimal_figure(topic + "_cpu_pct", 100 * cpu_meter.get_cpu_share(), 1));
  return interval;
}

}  // namespace

BenchmarkResult run_many_subscribers(Benchmark& benchmark) {
  const NodeId leader = benchmark.get_cluster().wait_until_healthy().leader.value();
  std::vector<Figure> figures;
  std::map<std::string, TimeInterval> intervals;
  for (const std::string topic : {"status", "output_changes", "status_changes"})
    intervals[topic] = run_subscriber_phase(benchmark, leader, topic, figures);
  auto result = benchmark.finish_show();
  for (const auto& phase : intervals) {
    const auto cues = benchmark.compute_statistics(
        [&](const ClientAttempt& attempt) { return phase.second.contains(attempt.intended_at); });
    figures.push_back(
        make_decimal_figure(phase.first + "_on_time_pct", cues.get_on_time_percent(), 2));
  }
  result.add_figures(figures);
  return result;
}

BenchmarkResult run_open_consoles(Benchmark& benchmark) {
  const NodeId leader = benchmark.get_cluster().wait_until_healthy().leader.value();
  const auto burst_count = benchmark.get_burst_count(kDefaultControlBurstCount);
  const Duration duration = static_cast<std::int64_t>(burst_count) * kBurstInterval;
  std::int64_t event_count = 0;
  PhaseComparison comparison(benchmark, kDefaultControlBurstCount);
  comparison.run_between_controls([&] {
    auto pages = std::async(std::launch::async, run_pages, std::cref(benchmark.get_config()),
                            leader, duration);
    comparison.wait_until("the consoles to close", duration + 1min,
                          [&] { return pages.wait_for(0s) == std::future_status::ready; });
    event_count = pages.get();
  });
  if (event_count * 2 < kPageCount * (duration / kStatusEventInterval)) {
    benchmark.get_evidence().report_missing("half of the open consoles' status events");
  }
  return comparison.finish_show({make_figure("status_events_per_s", event_count * 1s / duration)});
}

}  // namespace cuelock
