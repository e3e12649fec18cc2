#include <fmt/compile.h>

#include <boost/beast/http/status.hpp>
#include <deque>

#include "http/client_connection.h"
#include "http/http_request_parser.h"
#include "http/websocket_frames.h"

namespace cuelock {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;

constexpr unsigned kContinueStatus = 100;

class HttpSession final : public Session {
 public:
  explicit HttpSession(ClientConnection& connection)
      : connection_(connection), context_(connection.get_context()) {}

  void consume_input(std::string_view& input) override {
    while (!connection_.is_closing() && !upgraded_) {
      if (!parser_) {
        // RFC 9112 permits empty lines between requests.
        input.remove_prefix(std::min(input.find_first_not_of("\r\n"), input.size()));
        if (input.empty() || !accepts_input()) break;
        parser_.emplace();
      }
      if (input.empty() || !parse_next_part(input)) break;
    }
  }

  [[nodiscard]] bool accepts_input() const override {
    if (parser_) return true;
    // A large body is decoded in the background, and later requests must not pass it.
    const bool awaits_large_body = last_body_was_large_ && !responses_.empty();
    return !awaits_large_body && pending_document_count_ < kMaxPendingDocumentCount &&
           connection_.can_start_request(responses_.size());
  }
  [[nodiscard]] bool requires_input() const override { return parser_.has_value(); }
  [[nodiscard]] bool owes_responses() const override { return !responses_.empty(); }

  void handle_timeout() override {
    abort_request(make_refusal_response(
        408, "receive_timeout",
        fmt::format("The request was incomplete after {} ms.", context_.receive_timeout / 1ms)));
  }

 private:
  /// Consumes the header or a part of the body. Returns false if that needs more input.
  bool parse_next_part(std::string_view& input) {
    const bool had_header = parser_->is_header_done();
    error_code error;
    input.remove_prefix(parser_->put(boost::asio::buffer(input), error));
    if (error == http::error::need_more) {
      if (input.size() <= kMaxHeaderBytes) return false;
      error = http::error::header_limit;  // Beast has no limit for chunk headers and trailers.
    }
    connection_.set_buffered_body_bytes(parser_->body.capacity());
    if (error) {
      abort_request(make_parse_error_response(error));
      return true;
    }
    if (!had_header) check_header();
    if (connection_.is_closing()) return true;
    if (parser_->is_done()) {
      connection_.observe_message(input);
      finish_request();
    } else if (had_header && context_.buffered_body_bytes > kMaxBufferedBodyBytes) {
      abort_request(make_refusal_response(
          503, "overloaded", "Too many large bodies are being received. Retry later."));
    }
    return true;
  }

  [[nodiscard]] HttpResponse make_parse_error_response(error_code error) const {
    if (error == http::error::body_limit)
      return make_oversize_response(parser_->get_max_body_bytes());
    if (error == http::error::header_limit) {
      return make_refusal_response(431, "too_large",
                                   fmt::format("The header exceeds {} bytes.", kMaxHeaderBytes));
    }
    return make_refusal_response(400, "invalid_http", "invalid HTTP request: " + error.message());
  }

  void check_header() {
    const HttpHeader& header = parser_->header;
    access_ = context_.router.authenticate_client(header.authorization);
    connection_.record_request(access_);
    route_ = context_.router.route_request(header, access_);
    if (parser_->is_done()) return;

    const bool has_large_body =
        parser_->content_length().value_or(kMaxBodyBytes) > kMaxIgnoredBodyBytes;
    if (has_large_body && route_ && !(*route_)->changes_state()) {
      route_ = tl::unexpected(make_refusal_response(413, "too_large", "GET takes no body."));
    }
    if (route_ && header.expects_continue) reserve_response()({kContinueStatus});
    if (!route_ && (header.expects_continue || has_large_body)) abort_request(route_.error());
  }

  void finish_request() {
    if (!parser_->keep_alive()) connection_.begin_closing();
    last_body_was_large_ = parser_->body.size() > kMaxInlineBodyBytes;
    if (!route_) {
      if (parser_->header.method == "HEAD") route_.error().body.clear();
      reserve_response()(std::move(route_.error()));
    } else if ((*route_)->endpoint == Endpoint::kWebSocket) {
      upgrade_connection(parser_->header);
    } else if (!(*route_)->changes_state()) {
      ++pending_document_count_;
      context_.dispatcher.dispatch_text(
          **route_, {}, connection_.get_caller(),
          [this, responder = reserve_response()](HttpResponse response) {
            --pending_document_count_;
            responder(std::move(response));
            connection_.request_turn();
          });
    } else {
      context_.dispatcher.dispatch_text(**route_, std::move(parser_->body),
                                        connection_.get_caller(), reserve_response());
    }
    discard_parser();
  }

  void upgrade_connection(const HttpHeader& header) {
    if (!parser_->upgrade() || !header.requests_websocket ||
        header.websocket_key.size() != kWebSocketKeyBytes || header.websocket_version != "13" ||
        !responses_.empty()) {
      return reserve_response()(make_refusal_response(
          426, "upgrade_required", "This path takes a WebSocket handshake of version 13.",
          "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"));
    }
    connection_.get_stream().append_output(
        {"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n",
         "Sec-WebSocket-Accept: ", compute_websocket_accept(header.websocket_key), "\r\n\r\n"});
    connection_.replace_session(make_websocket_session(connection_, access_));
    connection_.request_turn();
    upgraded_ = true;
  }

  /// Responds before the end of the request, after which the next one cannot be located.
  void abort_request(HttpResponse response) {
    connection_.begin_closing();
    reserve_response()(std::move(response));
    discard_parser();
  }

  void discard_parser() {
    parser_.reset();
    connection_.set_buffered_body_bytes(0);
    connection_.reset_timeout();
  }

  /// Responses are sent in the order of reservation.
  Responder reserve_response() {
    return [this, owner = connection_.shared_from_this(), &slot = responses_.emplace_back(),
            headers = parser_ ? context_.router.format_cors_headers(parser_->header.origin)
                              : ""](HttpResponse response) {
      slot.emplace(std::move(response)).headers += headers;
      for (; !responses_.empty() && responses_.front(); responses_.pop_front()) {
        append_response(*responses_.front());
        connection_.request_turn();
      }
    };
  }

  void append_response(const HttpResponse& response) {
    auto& stream = connection_.get_stream();
    if (response.status == kContinueStatus)
      return stream.append_output({"HTTP/1.1 100 Continue\r\n\r\n"});
    const std::string_view phrase = http::obsolete_reason(http::int_to_status(response.status));
    const bool is_last = connection_.is_closing() && responses_.size() == 1;
    fmt::memory_buffer header;
    fmt::format_to(fmt::appender(header),
                   FMT_COMPILE("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n"
                               "Connection: {}\r\n{}\r\n"),
                   response.status, phrase, response.content_type, response.get_body_size(),
                   is_last ? "close" : "keep-alive", response.headers);
    stream.append_output({{header.data(), header.size()}, response.body}, response.shared_body);
  }

  ClientConnection& connection_;
  ConnectionContext& context_;
  /// Set from the first to the last byte of a request.
  std::optional<HttpRequestParser> parser_;
  Access access_ = Access::kNone;
  RouteResult route_;
  /// A deque, because responders refer to its elements.
  std::deque<std::optional<HttpResponse>> responses_;
  std::size_t pending_document_count_ = 0;
  bool last_body_was_large_ = false;
  bool upgraded_ = false;
};

}  // namespace

std::unique_ptr<Session> make_http_session(ClientConnection& connection) {
  return std::make_unique<HttpSession>(connection);
}

}  // namespace cuelock
