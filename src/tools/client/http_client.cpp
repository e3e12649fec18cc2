#include "client/http_client.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "system/clock.h"
#include "system/socket.h"
#include "system/tcp_connect.h"

namespace cuelock {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

namespace {

namespace ssl = boost::asio::ssl;

/// An exported show may be larger than the file that it was loaded from.
constexpr std::size_t kMaxResponseBytes = 1UL << 30;

http::request<http::string_body> make_request(const HttpCall& call, const std::string& authority) {
  constexpr unsigned kHttpVersion = 11;
  http::request<http::string_body> request(call.body ? http::verb::post : http::verb::get,
                                           call.path, kHttpVersion, call.body.value_or(""));
  request.set(http::field::host, authority);
  request.set(http::field::authorization, fmt::format("Bearer {}", call.token));
  request.prepare_payload();
  return request;
}

/// One request and its response.
struct Exchange {
  void send_request(auto& stream) {
    // A failed write also fails the read, unless the server has already sent a refusal.
    http::async_write(stream, request, [](error_code, std::size_t) {});
    parser.body_limit(kMaxResponseBytes);
    buffer.reserve(64UL << 10);
    http::async_read(stream, buffer, parser, [this](error_code error, std::size_t) {
      outcome = error;
      context.stop();
    });
  }

  http::request<http::string_body> request;
  boost::beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  error_code outcome = boost::asio::error::timed_out;
  boost::asio::io_context context;
};

/// Only the connection is attempted on both networks, so the request is sent once.
Result<ConnectedSocket> connect_to_server(const HttpCall& call,
                                          const HostAddresses& addresses) try {
  const StopSignal stop;
  const std::stop_callback cancellation(call.stop, [&] { stop.request_stop(); });
  return connect_to_host(
      addresses, [](std::size_t) { return open_socket(SOCK_STREAM); }, call.timeout, stop);
} catch (const std::system_error& error) {
  return make_error("no response from {}:{}: {}", fmt::join(call.hosts, ","),
                    ntohs(std::ranges::find_if(addresses, is_resolved)->sin_port),
                    error.code().message());
}

}  // namespace

Result<HttpResponse> send_http_request(const HttpCall& call) {
  if (!call.addresses) return tl::unexpected(call.addresses.error());
  std::optional<ssl::context> tls_context;
  if (call.tls_authority) {
    error_code error;
    tls_context.emplace(ssl::context::tls_client).load_verify_file(*call.tls_authority, error);
    if (error)
      return make_error("cannot read a certificate from tls.authority {}",
                        call.tls_authority->string());
  }
  const LocalTime deadline = read_monotonic_clock() + call.timeout;
  auto connection = connect_to_server(call, *call.addresses);
  if (!connection) return tl::unexpected(connection.error());
  const std::string& host = call.hosts.at(connection->network);
  const auto authority =
      fmt::format("{}:{}", host, ntohs(call.addresses->at(connection->network).sin_port));
  Exchange exchange{make_request(call, authority)};
  tcp::socket socket(exchange.context, tcp::v4(), connection->socket.release());
  socket.set_option(tcp::no_delay(true));

  std::optional<ssl::stream<tcp::socket&>> tls_stream;
  if (tls_context) {
    tls_stream.emplace(socket, *tls_context);
    tls_stream->set_verify_mode(ssl::verify_peer);
    tls_stream->set_verify_callback(ssl::host_name_verification(host));
    tls_stream->async_handshake(ssl::stream_base::client, [&](error_code error) {
      if (!error) return exchange.send_request(*tls_stream);
      exchange.outcome = error;
    });
  } else {
    exchange.send_request(socket);
  }
  const std::stop_callback cancellation(call.stop, [&] { exchange.context.stop(); });
  exchange.context.run_for(deadline - read_monotonic_clock());
  if (exchange.outcome)
    return make_error("no response from {}: {}", authority, exchange.outcome.message());
  return HttpResponse{exchange.parser.get().result_int(), std::move(exchange.parser.get().body())};
}

}  // namespace cuelock
