#include "client/http_client.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "system/tcp_endpoint.h"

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
  /// A completion handler that records an error, or else calls `start_next_step`.
  auto make_handler(auto start_next_step) {
    return [this, start_next_step](error_code error) {
      if (!error) return start_next_step();
      outcome = error;
    };
  }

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

}  // namespace

Result<HttpResponse> send_http_request(const HttpCall& call) {
  if (!call.address) return tl::unexpected(call.address.error());
  const auto endpoint = to_tcp_endpoint(*call.address);
  const auto authority = fmt::format("{}:{}", call.host, endpoint.port());
  Exchange exchange{make_request(call, authority)};
  tcp::socket socket(exchange.context, tcp::v4());
  socket.set_option(tcp::no_delay(true));

  std::optional<ssl::stream<tcp::socket&>> tls_stream;
  if (call.tls_authority) {
    ssl::context tls_context(ssl::context::tls_client);
    error_code error;
    tls_context.load_verify_file(*call.tls_authority, error);
    if (error)
      return make_error("cannot read a certificate from tls.authority {}",
                        call.tls_authority->string());
    tls_stream.emplace(socket, tls_context);
    tls_stream->set_verify_mode(ssl::verify_peer);
    tls_stream->set_verify_callback(ssl::host_name_verification(call.host));
  }
  socket.async_connect(endpoint, exchange.make_handler([&] {
    if (!tls_stream) return exchange.send_request(socket);
    tls_stream->async_handshake(ssl::stream_base::client,
                                exchange.make_handler([&] { exchange.send_request(*tls_stream); }));
  }));
  const std::stop_callback cancellation(call.stop, [&] { exchange.context.stop(); });
  exchange.context.run_for(call.timeout);
  if (exchange.outcome)
    return make_error("no response from {}: {}", authority, exchange.outcome.message());
  return HttpResponse{exchange.parser.get().result_int(), std::move(exchange.parser.get().body())};
}

}  // namespace cuelock
