#include "benchmark/load/go_clients.h"

#include <boost/asio/ip/udp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "osc/osc_codec.h"
#include "system/notifier.h"
#include "system/tcp_endpoint.h"

namespace cuelock {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::asio::ip::udp;
using WebSocket = boost::beast::websocket::stream<tcp::socket, /*deflateSupported=*/false>;

/// A voter answers within 2 s.
constexpr Duration kReplyTimeout = 3s;

template <typename Stream>
struct Connection {
  Connection(const std::string& host, std::uint16_t port) {
    auto& socket = boost::beast::get_lowest_layer(stream);
    socket.connect({unwrap_result(resolve_endpoint(host, port)).address(), port});
    if constexpr (!std::is_same_v<Stream, udp::socket>) socket.set_option(tcp::no_delay(true));
  }

  void wait_for_reply() {
    if (!wait_until_readable(boost::beast::get_lowest_layer(stream).native_handle(), kReplyTimeout))
      throw std::runtime_error("the voter did not answer a GO");
    buffer.clear();
  }

  boost::asio::io_context context{1};
  Stream stream{context};
  boost::beast::flat_buffer buffer;
};

GoClient connect_http(const NodeConfig& voter, const std::string& token) {
  auto connection = std::make_shared<Connection<tcp::socket>>(voter.host, voter.http_port);
  return {"http", "http", [connection, token](const std::string& cue_number) {
            http::request<http::string_body> request(
                http::verb::post, "/v1/go", 11,
                fmt::format(R"({{"console": "http", "cue_number": {}}})", cue_number));
            request.set(http::field::authorization, "Bearer " + token);
            request.prepare_payload();
            http::write(connection->stream, request);
            connection->wait_for_reply();
            http::response<http::string_body> response;
            http::read(connection->stream, connection->buffer, response);
          }};
}

GoClient connect_websocket(const NodeConfig& voter, const std::string& token) {
  auto connection = std::make_shared<Connection<WebSocket>>(voter.host, voter.http_port);
  connection->stream.handshake(voter.host, "/v1/websocket");
  const auto exchange_message = [connection](const std::string& text) {
    connection->stream.write(boost::asio::buffer(text));
    connection->wait_for_reply();
    connection->stream.read(connection->buffer);
  };
  exchange_message(fmt::format(R"({{"type": "authenticate", "token": "{}"}})", token));
  return {
      "websocket", "websocket", [exchange_message](const std::string& cue_number) {
        exchange_message(fmt::format(R"({{"type": "request", "id": 1, "path": "/v1/go", )"
                                     R"("body": {{"console": "websocket", "cue_number": {}}}}})",
                                     cue_number));
      }};
}

GoClient connect_osc(const NodeConfig& voter) {
  auto connection = std::make_shared<Connection<udp::socket>>(voter.host, voter.osc_port);
  connection->stream.send(boost::asio::buffer(encode_osc_message({"/alwaysReply", {1}})));
  return {"osc", connection->stream.local_endpoint().address().to_string(),
          [connection](const std::string& cue_number) {
            connection->stream.send(boost::asio::buffer(encode_osc_message({"/go", {cue_number}})));
            connection->wait_for_reply();
            connection->stream.receive(connection->buffer.prepare(kMaxOscPacketBytes));
          }};
}

GoClient connect_msc(const NodeConfig& voter) {
  auto connection = std::make_shared<Connection<udp::socket>>(voter.host, kBenchmarkMscPort);
  const auto send_go = [connection](const std::string& cue_number) {
    connection->stream.send(boost::asio::buffer("\xf0\x7f\x7f\x02\x30\x01" + cue_number + "\xf7"));
  };
  return {.protocol = "msc", .console = "msc", .send_go = send_go, .has_replies = false};
}

}  // namespace

std::string format_control_table(const NodeConfig& voter) {
  return fmt::format("[[control.msc]]\nvoter = \"{}\"\nport = {}\nconsole = \"msc\"\n", voter.name,
                     kBenchmarkMscPort);
}

std::vector<GoClient> connect_go_clients(const NodeConfig& voter, const std::string& token) {
  return {connect_http(voter, token), connect_websocket(voter, token), connect_osc(voter),
          connect_msc(voter)};
}

std::function<void(float)> connect_faders(const NodeConfig& voter) {
  return [connection =
              std::make_shared<Connection<udp::socket>>(voter.host, voter.osc_port)](float level) {
    for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
      const OscMessage message{fmt::format("/surface/all/layer/{}/level", layer), {level}};
      connection->stream.send(boost::asio::buffer(encode_osc_message(message)));
    }
  };
}

}  // namespace cuelock
