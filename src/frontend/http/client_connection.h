#pragma once

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <memory>

#include "control/stream_backlog.h"
#include "http/http_router.h"
#include "http/request_dispatcher.h"
#include "http/socket_stream.h"

namespace cuelock {

/// One handler answers all requests that wait for a document, and a panic waits for that handler.
inline constexpr std::size_t kMaxPendingDocumentCount = 4;

class ClientConnection;
class EventBroadcaster;
using ConnectionList = std::list<std::shared_ptr<ClientConnection>>;

/// What the connections of one server share.
struct ConnectionContext {
  HttpRouter router;
  RequestDispatcher& dispatcher;
  EventBroadcaster& broadcaster;
  BackgroundThread& background_thread;
  SharedText rig_json;
  /// Null without TLS.
  std::shared_ptr<SSL_CTX> tls_context;
  std::size_t max_connection_count;
  Duration receive_timeout;

  /// Indexed by the highest Access that a connection has shown; least recently used first. A full
  /// list evicts its own first element, so clients without the operator token cannot displace a
  /// console, and abandoned connections cannot exclude a new one.
  std::array<ConnectionList, kAccessLevelCount> connections;
  std::uint64_t last_connection_id = 0;
  std::size_t buffered_body_bytes = 0;
  std::array<char, kBytesPerTurn> receive_buffer{};
};

/// The protocol on a connection: HTTP, and WebSocket after an upgrade.
class Session {
 public:
  virtual ~Session() = default;

  /// Handles the requests that may start now, and removes their bytes from `input`.
  virtual void consume_input(std::string_view& input) = 0;
  [[nodiscard]] virtual bool accepts_input() const = 0;
  /// Whether more input must arrive within the receive timeout.
  [[nodiscard]] virtual bool requires_input() const = 0;
  [[nodiscard]] virtual bool owes_responses() const = 0;
  virtual void handle_timeout() = 0;
};

/// Serves pipelined HTTP/1.1 requests, and answers them in order.
[[nodiscard]] std::unique_ptr<Session> make_http_session(ClientConnection& connection);

/// Serves the messages of docs/reference/websocket.md. `access` is that of the handshake.
[[nodiscard]] std::unique_ptr<Session> make_websocket_session(ClientConnection& connection,
                                                              Access access);

/// Moves bytes between one socket and its session, in turns of bounded work.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  ClientConnection(boost::asio::ip::tcp::socket socket, std::string address,
                   ConnectionContext& context);

  /// Serves HTTP until the connection is closed or evicted.
  void start_serving();
  /// Takes effect when the current session returns from consume_input.
  void replace_session(std::unique_ptr<Session> session) { next_session_ = std::move(session); }

  [[nodiscard]] ConnectionContext& get_context() { return context_; }
  [[nodiscard]] SocketStream& get_stream() { return stream_; }
  [[nodiscard]] const Caller& get_caller() const { return caller_; }
  [[nodiscard]] bool is_closing() const { return closing_; }
  [[nodiscard]] bool can_start_request(std::size_t unanswered_count) const;

  /// Call it for each complete message, before get_caller. `input` is what follows the message.
  void observe_message(std::string_view input) {
    caller_.arrival = backlog_.observe_message(caller_.arrival, !input.empty());
  }
  /// Records that the client has sent a request with `access`.
  void record_request(Access access);
  /// Makes this the last connection of its access level to be evicted.
  void mark_used();
  void reset_timeout();
  void set_buffered_body_bytes(std::size_t byte_count);
  /// Discards further input, and closes once every response has been sent.
  void begin_closing() { closing_ = true; }
  /// Call it after queueing output. It is deferred, so the responses of one batch share one send.
  void request_turn();
  /// Call it after another thread has written to the stream, which may have left output or have
  /// made a turn suspend reading.
  void resume_after_offer() {
    if (stream_.has_output() || !waiting_to_read_ || !input_.empty()) request_turn();
  }

 private:
  [[nodiscard]] bool has_low_priority() const;
  void take_turn();
  void receive_input();
  void check_bytes_before_request();
  void consume_input(std::string_view bytes);
  void wait_for_socket(boost::asio::socket_base::wait_type event, bool& waiting);
  void start_timer();
  ConnectionList& get_list() { return context_.connections.at(static_cast<std::size_t>(access_)); }
  void join_list(Access access);
  void close_connection();

  boost::asio::ip::tcp::socket socket_;
  ConnectionContext& context_;
  SocketStream stream_;
  boost::asio::steady_timer timer_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<Session> next_session_;
  Caller caller_;
  StreamBacklog backlog_;
  Access access_ = Access::kNone;
  ConnectionList::iterator list_entry_;
  std::string input_;
  std::size_t buffered_body_bytes_ = 0;
  std::size_t received_bytes_ = 0;

  bool has_sent_request_ = false;
  bool closing_ = false;
  bool end_of_input_ = false;
  bool end_of_output_ = false;
  bool readable_ = true;
  bool waiting_to_read_ = false;
  bool waiting_to_write_ = false;
  bool turn_requested_ = false;
};

}  // namespace cuelock
