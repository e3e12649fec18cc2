// Asio's and Beast's read operations cannot return a kernel timestamp, so a connection waits for
// readiness and calls recvmsg itself. It reads only when its session has taken every complete
// request in the buffer; the latest timestamp therefore belongs to the request being completed.
//
// A connection has low priority during a TLS handshake, and once it has sent requests but none with
// the operator token. Each of its turns then starts on the background thread, which does the
// handshake and the sending. So the control thread serves one such connection between two polls of
// its sockets, and none while threads of normal priority get no CPU time.

#include "http/client_connection.h"

#include <boost/asio/post.hpp>

#include "system/clock.h"
#include "system/socket.h"

namespace cuelock {

using boost::asio::ip::tcp;
using boost::system::error_code;

namespace {

constexpr auto kNoExpiry = boost::asio::steady_timer::time_point::max();
/// Until its first request a connection has full priority, so it must not send empty lines or TLS
/// records without end. This covers a TLS handshake and the largest header.
constexpr std::size_t kMaxBytesBeforeRequest = 4 * kMaxHeaderBytes;

}  // namespace

ClientConnection::ClientConnection(tcp::socket socket, std::string address,
                                   ConnectionContext& context)
    : socket_(std::move(socket)),
      context_(context),
      stream_(socket_.native_handle(), context.tls_context.get()),
      timer_(socket_.get_executor(), kNoExpiry),
      caller_{++context.last_connection_id, std::move(address)} {}

void ClientConnection::start_serving() {
  session_ = make_http_session(*this);
  join_list(Access::kNone);
  take_turn();
}

bool ClientConnection::can_start_request(std::size_t unanswered_count) const {
  // Other clients get one response at a time, so they cannot make the server buffer thousands.
  if (access_ != Access::kOperator) return unanswered_count == 0 && !stream_.has_output();
  return unanswered_count < kMaxPipelineDepth && stream_.get_private_bytes() < kMaxUnsentBytes;
}

void ClientConnection::record_request(Access access) {
  has_sent_request_ = true;
  if (access <= access_) return mark_used();
  get_list().erase(list_entry_);
  join_list(access);
}

void ClientConnection::mark_used() {
  if (socket_.is_open()) get_list().splice(get_list().end(), get_list(), list_entry_);
}

void ClientConnection::reset_timeout() {
  if (timer_.expiry() != kNoExpiry) timer_.expires_at(kNoExpiry);
}

void ClientConnection::set_buffered_body_bytes(std::size_t byte_count) {
  context_.buffered_body_bytes += byte_count;
  context_.buffered_body_bytes -= std::exchange(buffered_body_bytes_, byte_count);
}

void ClientConnection::request_turn() {
  if (!socket_.is_open() || std::exchange(turn_requested_, true)) return;
  auto finish_turn = [self = shared_from_this()] {
    self->turn_requested_ = false;
    self->take_turn();
  };
  if (!has_low_priority()) return boost::asio::post(socket_.get_executor(), std::move(finish_turn));
  // Each connection has at most one job, but that job outlives an eviction.
  if (context_.background_thread.get_job_count() >= kAccessLevelCount * kMaxConnectionCount) {
    stream_.detach_socket();
    return boost::asio::post(socket_.get_executor(), std::move(finish_turn));
  }
  const auto start_turn = [this] {
    if (stream_.is_in_handshake() && !stream_.has_failed()) stream_.continue_handshake();
    stream_.send_output();
  };
  context_.background_thread.post_job(start_turn, std::move(finish_turn));
}

bool ClientConnection::has_low_priority() const {
  return stream_.is_in_handshake() ||
         (access_ != Access::kOperator && (has_sent_request_ || closing_));
}

void ClientConnection::take_turn() {
  if (!socket_.is_open()) return;
  if (!has_low_priority()) stream_.send_output();
  consume_input({});
  check_bytes_before_request();
  const auto accepts_input = [&] {
    return !end_of_input_ && (closing_ || session_->accepts_input());
  };
  if (std::exchange(readable_, false) && accepts_input()) receive_input();

  const bool has_output = stream_.has_output();
  const bool is_finished = closing_ && !has_output && !session_->owes_responses();
  if (stream_.has_failed() || (is_finished && end_of_input_)) return close_connection();
  // Closing with unread input would reset the connection and could discard the last response.
  if (is_finished && !std::exchange(end_of_output_, true)) stream_.shut_down_output();
  // Only waits for the client are limited: loading a large show may take longer than the timeout.
  if (closing_ ? !session_->owes_responses()
               : stream_.is_in_handshake() || session_->requires_input()) {
    start_timer();
  } else {
    reset_timeout();
  }
  if (accepts_input()) wait_for_socket(tcp::socket::wait_read, waiting_to_read_);
  if (has_output && !turn_requested_) wait_for_socket(tcp::socket::wait_write, waiting_to_write_);
}

void ClientConnection::receive_input() {
  const auto byte_count = receive_with_timestamp(socket_.native_handle(), context_.receive_buffer,
                                                 caller_.arrival.latest);
  if (byte_count > 0) {
    const std::string_view bytes(context_.receive_buffer.data(), byte_count);
    caller_.arrival = backlog_.observe_read(
        context_.dispatcher.get_hub().get_stream_arrival(caller_.arrival.latest), bytes.size(),
        read_monotonic_clock());
    caller_.arrival = backlog_.exclude_peer_close(socket_.native_handle(), caller_.arrival,
                                                  stream_.is_encrypted());
    consume_input(bytes);
    received_bytes_ += bytes.size();
    // The last flight of a handshake may bring a request, which only the next turn decrypts.
    if (stream_.is_in_handshake()) return request_turn();
    check_bytes_before_request();
  } else if (byte_count == 0) {
    end_of_input_ = closing_ = true;
  } else if (errno != EAGAIN) {
    stream_.detach_socket();
  }
}

void ClientConnection::check_bytes_before_request() {
  if (!has_sent_request_ && received_bytes_ > kMaxBytesBeforeRequest) begin_closing();
}

void ClientConnection::consume_input(std::string_view bytes) {
  if (stream_.is_encrypted()) stream_.decrypt_input(std::exchange(bytes, {}), input_);
  // Without earlier input, the session reads the shared buffer and only the rest is copied.
  std::string_view input = input_.empty() ? bytes : std::string_view(input_.append(bytes));
  if (input.empty()) return;
  if (!closing_) session_->consume_input(input);
  if (next_session_) {
    session_ = std::move(next_session_);
    session_->consume_input(input);
  }
  if (closing_) input = {};
  if (input.size() != input_.size()) std::string(input).swap(input_);
}

void ClientConnection::wait_for_socket(tcp::socket::wait_type event, bool& waiting) {
  if (std::exchange(waiting, true)) return;
  socket_.async_wait(event, [self = shared_from_this(), event, &waiting](error_code) {
    waiting = false;
    self->readable_ |= event == tcp::socket::wait_read;
    if (self->turn_requested_) return;
    if (self->has_low_priority()) return self->request_turn();
    self->take_turn();
  });
}

void ClientConnection::start_timer() {
  if (timer_.expiry() != kNoExpiry) return;
  timer_.expires_after(context_.receive_timeout);
  timer_.async_wait([self = shared_from_this(), expiry = timer_.expiry()](error_code) {
    if (self->timer_.expiry() != expiry) return;
    if (self->closing_ || self->stream_.is_in_handshake()) return self->close_connection();
    self->reset_timeout();
    self->session_->handle_timeout();
  });
}

void ClientConnection::join_list(Access access) {
  access_ = access;
  auto& list = get_list();
  if (list.size() >= context_.max_connection_count) list.front()->close_connection();
  list_entry_ = list.insert(list.end(), shared_from_this());
}

void ClientConnection::close_connection() {
  const auto self = shared_from_this();
  closing_ = true;
  get_list().erase(list_entry_);
  set_buffered_body_bytes(0);
  reset_timeout();
  stream_.detach_socket();
  socket_.close();
}

}  // namespace cuelock
