#include "client/http_client.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "control/tcp_endpoint.h"

namespace cuelock {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

Result<HttpResponse> send_http_request(const HttpCall& call) {
  const auto endpoint = resolve_endpoint(call.host, call.port);
  if (!endpoint) return tl::unexpected(endpoint.error());
  const auto authority = fmt::format("{}:{}", call.host, call.port);

  constexpr unsigned kHttpVersion = 11;
  http::request<http::string_body> request(call.body ? http::verb::post : http::verb::get,
                                           call.path, kHttpVersion, call.body.value_or(""));
  request.set(http::field::host, authority);
  request.set(http::field::authorization, fmt::format("Bearer {}", call.token));
  request.set(http::field::content_type, "application/json");
  request.prepare_payload();

  boost::beast::flat_buffer buffer;
  http::response<http::string_body> response;
  boost::asio::io_context context;
  tcp::socket socket(context, tcp::v4());
  socket.set_option(tcp::no_delay(true));

  error_code outcome = boost::asio::error::timed_out;
  socket.async_connect(*endpoint, [&](error_code connect_error) {
    if (connect_error) {
      outcome = connect_error;
      return;
    }
    // A failed write also fails the read, unless the server has already sent a refusal.
    http::async_write(socket, request, [](error_code, std::size_t) {});
    http::async_read(socket, buffer, response, [&](error_code read_error, std::size_t) {
      outcome = read_error;
      context.stop();
    });
  });
  context.run_for(call.timeout);
  if (outcome) return make_error("no response from {}: {}", authority, outcome.message());
  return HttpResponse{response.result_int(), std::move(response.body())};
}

}  // namespace cuelock
