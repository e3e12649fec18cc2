// Sends what web/node_link.js sends, for many open pages.

#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <future>
#include <list>

#include "benchmark/harness/phase_comparison.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "system/tcp_endpoint.h"

namespace cuelock {
namespace {

namespace asio = boost::asio;

constexpr int kPageCount = 20;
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

  void subscribe_to_events() {
    send_message(R"({"type":"subscribe","topics":["status","decisions"]})");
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

 private:
  void send_message(std::string_view text) { socket_.write(asio::buffer(text)); }

  void handle_message(boost::system::error_code error, std::size_t byte_count) {
    if (error) throw std::runtime_error("a console's WebSocket failed: " + error.message());
    const std::string_view text(static_cast<const char*>(buffer_.cdata().data()), byte_count);
    if (text.starts_with(R"({"type":"status")")) ++status_event_count_;
    buffer_.clear();
    read_messages();
  }

  boost::beast::websocket::stream<asio::ip::tcp::socket, false> socket_;
  boost::beast::flat_buffer buffer_;
  asio::steady_timer timer_;
  std::int64_t status_event_count_ = 0;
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

}  // namespace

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
