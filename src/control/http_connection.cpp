// Beast's stream operations cannot return a kernel timestamp, so a connection waits for readiness,
// calls recvmsg itself and feeds Beast's parser. It reads only when it has parsed every complete
// request in its buffer; the latest timestamp therefore belongs to the request being completed.

#include "control/http_connection.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <deque>
#include <optional>

#include "control/http_api.h"
#include "system/clock.h"

namespace cuelock {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

namespace {

constexpr unsigned kContinueStatus = 100;
constexpr auto kNoExpiry = boost::asio::steady_timer::time_point::max();

HttpResponse make_parse_error_response(error_code error) {
  if (error == http::error::body_limit) {
    return make_refusal_response(413, "too_large",
                                 fmt::format("The body exceeds {} bytes.", kMaxBodyBytes));
  }
  if (error == http::error::header_limit) {
    return make_refusal_response(431, "too_large",
                                 fmt::format("The header exceeds {} bytes.", kMaxHeaderBytes));
  }
  return make_refusal_response(400, "invalid_http", "invalid HTTP request: " + error.message());
}

void append_response(const HttpResponse& response, bool is_last, std::string& output) {
  if (response.status == kContinueStatus) {
    output += "HTTP/1.1 100 Continue\r\n\r\n";
    return;
  }
  const std::string_view phrase = http::obsolete_reason(http::int_to_status(response.status));
  fmt::format_to(std::back_inserter(output),
                 "HTTP/1.1 {} {}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n"
                 "Connection: {}\r\n{}\r\n{}",
                 response.status, phrase, response.body.size(), is_last ? "close" : "keep-alive",
                 response.headers, response.body);
}

}  // namespace

class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(tcp::socket socket, ConnectionContext& context)
      : socket_(std::move(socket)), context_(context), timer_(socket_.get_executor(), kNoExpiry) {}

  void start_serving() {
    join_list(Access::kNone);
    receive_input();
    make_progress();
  }

 private:
  /// Does whatever has become possible, then waits for the next event.
  void make_progress() {
    if (socket_.is_open()) send_output();
    if (!socket_.is_open()) return;
    parse_input();
    if (closing_ && responses_.empty() && output_.empty()) {
      if (end_of_input_) {
        close_connection();
        return;
      }
      // Closing with unread input would reset the connection and could discard the last response.
      ::shutdown(socket_.native_handle(), SHUT_WR);
    }
    if (parser_ || closing_) start_timer();
    if (!end_of_input_ && (parser_ || closing_ || can_start_request())) {
      wait_for_socket(tcp::socket::wait_read, waiting_to_read_);
    }
    if (!output_.empty()) wait_for_socket(tcp::socket::wait_write, waiting_to_write_);
  }

  /// Deferred, so that the responses of one batch share one send.
  void schedule_progress() {
    if (std::exchange(progress_scheduled_, true)) return;
    boost::asio::post(socket_.get_executor(), [self = shared_from_this()] {
      self->progress_scheduled_ = false;
      self->make_progress();
    });
  }

  void wait_for_socket(tcp::socket::wait_type event, bool& waiting) {
    if (std::exchange(waiting, true)) return;
    socket_.async_wait(event, [self = shared_from_this(), event, &waiting](error_code) {
      waiting = false;
      if (event == tcp::socket::wait_read && self->socket_.is_open()) self->receive_input();
      self->make_progress();
    });
  }

  void start_timer() {
    if (timer_.expiry() != kNoExpiry) return;
    timer_.expires_after(context_.receive_timeout);
    timer_.async_wait([self = shared_from_this(), expiry = timer_.expiry()](error_code) {
      if (self->timer_.expiry() == expiry) self->handle_timeout();
    });
  }

  void handle_timeout() {
    if (closing_) {
      close_connection();
      return;
    }
    abort_request(make_refusal_response(
        408, "receive_timeout",
        fmt::format("The request was incomplete after {} ms.", context_.receive_timeout / 1ms)));
  }

  void receive_input() {
    alignas(cmsghdr) std::array<char, kTimestampControlBytes> control{};
    iovec buffer{context_.receive_buffer.data(), context_.receive_buffer.size()};
    msghdr message{.msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const auto byte_count = ::recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
    if (byte_count > 0) {
      input_.append(context_.receive_buffer.data(), byte_count);
      arrival_ = get_arrival_time(message, arrival_);
    } else if (byte_count == 0) {
      end_of_input_ = closing_ = true;
    } else if (errno != EAGAIN) {
      close_connection();
    }
  }

  void send_output() {
    if (output_.empty()) return;
    const auto byte_count = ::send(socket_.native_handle(), output_.data(), output_.size(),
                                   MSG_DONTWAIT | MSG_NOSIGNAL);
    if (byte_count >= 0) {
      output_.erase(0, byte_count).shrink_to_fit();
    } else if (errno != EAGAIN) {
      close_connection();
    }
  }

  [[nodiscard]] bool can_start_request() const {
    // Other clients get one response at a time, so they cannot make the server buffer thousands.
    const auto max_depth = access_ == Access::kOperator ? kMaxPipelineDepth : 1;
    return responses_.size() < max_depth && output_.size() < kMaxUnsentBytes;
  }

  void parse_input() {
    std::string_view input = input_;
    while (!closing_) {
      if (!parser_) {
        // RFC 9112 permits empty lines between requests.
        input.remove_prefix(std::min(input.find_first_not_of("\r\n"), input.size()));
        if (input.empty() || !can_start_request()) break;
        parser_ = std::make_unique<Parser>();
        parser_->header_limit(kMaxHeaderBytes);
        parser_->body_limit(kMaxBodyBytes);
      }
      if (input.empty() || !parse_next_part(input)) break;
    }
    input_.erase(0, closing_ ? input_.size() : input_.size() - input.size()).shrink_to_fit();
  }

  /// Consumes the header or a part of the body. Returns false if that needs more input.
  bool parse_next_part(std::string_view& input) {
    const bool had_header = parser_->is_header_done();
    error_code error;
    input.remove_prefix(parser_->put(boost::asio::buffer(input), error));
    if (error == http::error::need_more) {
      if (input.size() <= kMaxHeaderBytes) return false;
      error = http::error::header_limit;  // Beast has no limit for chunk headers and trailers.
    }
    set_buffered_body_bytes(parser_->get().body().capacity());
    if (error) {
      abort_request(make_parse_error_response(error));
      return true;
    }
    if (!had_header) check_header();
    if (closing_) return true;
    if (parser_->is_done()) {
      finish_request();
    } else if (had_header && context_.buffered_body_bytes > kMaxBufferedBodyBytes) {
      abort_request(make_refusal_response(
          503, "overloaded", "Too many large bodies are being received. Retry later."));
    }
    return true;
  }

  void check_header() {
    const auto& request = parser_->get();
    const auto access = context_.router.authenticate_client(request[http::field::authorization]);
    get_list().erase(list_entry_);
    join_list(std::max(access, access_));
    route_ = context_.router.find_route(request.method_string(), request.target(), access);
    if (parser_->is_done()) return;

    const bool has_large_body =
        parser_->content_length().value_or(kMaxBodyBytes) > kMaxIgnoredBodyBytes;
    if (has_large_body && route_ == Route::kStatus) {
      route_ = tl::unexpected(make_refusal_response(413, "too_large", "GET takes no body."));
    }
    const bool expects_continue =
        boost::beast::iequals(request[http::field::expect], "100-continue");
    if (route_ && expects_continue) reserve_response()({kContinueStatus});
    if (!route_ && (expects_continue || has_large_body)) abort_request(route_.error());
  }

  void finish_request() {
    const auto request = parser_->release();
    discard_parser();
    closing_ = !request.keep_alive();
    if (route_) {
      context_.dispatcher.dispatch_request(*route_, request.body(), arrival_, reserve_response());
      return;
    }
    if (request.method() == http::verb::head) route_.error().body.clear();
    reserve_response()(route_.error());
  }

  /// Responds before the end of the request, after which the next one cannot be located.
  void abort_request(HttpResponse response) {
    discard_parser();
    closing_ = true;
    reserve_response()(std::move(response));
  }

  void discard_parser() {
    parser_.reset();
    set_buffered_body_bytes(0);
    timer_.expires_at(kNoExpiry);
  }

  void set_buffered_body_bytes(std::size_t byte_count) {
    context_.buffered_body_bytes += byte_count;
    context_.buffered_body_bytes -= std::exchange(buffered_body_bytes_, byte_count);
  }

  /// Responses are sent in the order of reservation.
  Responder reserve_response() {
    return [self = shared_from_this(), &slot = responses_.emplace_back()](HttpResponse response) {
      slot = std::move(response);
      self->serialize_ready_responses();
    };
  }

  void serialize_ready_responses() {
    while (!responses_.empty()) {
      const auto& response = responses_.front();
      if (!response) break;
      append_response(*response, closing_ && responses_.size() == 1, output_);
      responses_.pop_front();
      schedule_progress();
    }
  }

  ConnectionList& get_list() { return context_.connections.at(static_cast<std::size_t>(access_)); }

  void join_list(Access access) {
    access_ = access;
    auto& list = get_list();
    if (list.size() >= context_.max_connection_count) list.front()->close_connection();
    list_entry_ = list.insert(list.end(), shared_from_this());
  }

  void close_connection() {
    const auto self = shared_from_this();
    get_list().erase(list_entry_);
    discard_parser();
    socket_.close();
  }

  using Parser = http::request_parser<http::string_body>;

  tcp::socket socket_;
  ConnectionContext& context_;
  /// Runs while a request is partly received or the connection is closing.
  boost::asio::steady_timer timer_;
  Access access_ = Access::kNone;
  ConnectionList::iterator list_entry_;

  std::string input_;
  LocalTime arrival_ = kDistantPast;
  /// Set from the first to the last byte of a request.
  std::unique_ptr<Parser> parser_;
  tl::expected<Route, HttpResponse> route_;
  std::size_t buffered_body_bytes_ = 0;

  /// A deque, because responders refer to its elements.
  std::deque<std::optional<HttpResponse>> responses_;
  std::string output_;

  /// No further request is parsed.
  bool closing_ = false;
  bool end_of_input_ = false;
  bool waiting_to_read_ = false;
  bool waiting_to_write_ = false;
  bool progress_scheduled_ = false;
};

void start_connection(tcp::socket socket, ConnectionContext& context) {
  std::make_shared<HttpConnection>(std::move(socket), context)->start_serving();
}

}  // namespace cuelock
