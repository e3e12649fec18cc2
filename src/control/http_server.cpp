#include "control/http_server.h"

#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "control/http_connection.h"
#include "control/tcp_endpoint.h"
#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {

using boost::asio::ip::tcp;
using boost::system::error_code;

namespace {

/// For the node's files and its other sockets.
constexpr std::size_t kReservedDescriptorCount = 64;
constexpr std::size_t kMaxAcceptsPerEvent = 128;
constexpr Duration kAcceptRetryInterval = 5ms;

/// Raises the descriptor limit, and returns how many connections it permits per access level.
std::size_t raise_connection_limit() {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
  const auto descriptor_count = std::max<std::size_t>(limit.rlim_max, 2 * kReservedDescriptorCount);
  return (descriptor_count - kReservedDescriptorCount) / kAccessLevelCount;
}

tcp::acceptor open_acceptor(boost::asio::io_context& io_context, const HttpServerOptions& options) {
  const auto endpoint = resolve_endpoint(options.host, options.port);
  if (!endpoint) throw std::runtime_error(endpoint.error().message);
  try {
    tcp::acceptor acceptor(io_context, tcp::v4());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    // Connections inherit these two options, so bytes that arrive before accept are stamped too.
    acceptor.set_option(tcp::no_delay(true));
    enable_receive_timestamps(acceptor.native_handle());
    acceptor.non_blocking(true);
    acceptor.bind(*endpoint);
    acceptor.listen();
    return acceptor;
  } catch (const boost::system::system_error& error) {
    throw std::system_error(error.code().value(), std::generic_category(),
                            fmt::format("cannot listen on {}:{}", options.host, options.port));
  }
}

}  // namespace

struct HttpServer::State {
  State(const Rig& rig, NodeId node, const HttpServerOptions& options)
      : acceptor(open_acceptor(io_context, options)),
        port(acceptor.local_endpoint().port()),
        on_input(options.on_input),
        dispatcher(
            rig, node, [this] { schedule_notification(); }, options.add_staged_media),
        connection_context{
            .router = {rig.get_role(node), options.operator_token, options.viewer_token},
            .dispatcher = dispatcher,
            .max_connection_count =
                std::min(options.max_connection_count, raise_connection_limit()),
            .receive_timeout = options.receive_timeout} {}

  void accept_connections() {
    error_code error;
    for (std::size_t count = 0; count < kMaxAcceptsPerEvent && !error; ++count) {
      auto socket = acceptor.accept(error);
      if (!error) start_connection(std::move(socket), connection_context);
    }
    const auto resume_accepting = [this](error_code) { accept_connections(); };
    if (!error || error == boost::asio::error::would_block) {
      acceptor.async_wait(tcp::acceptor::wait_read, resume_accepting);
    } else {
      accept_retry_timer.expires_after(kAcceptRetryInterval);
      accept_retry_timer.async_wait(resume_accepting);
    }
  }

  /// Deferred until every connection that is ready now has been read, so that simultaneous
  /// requests reach the protocol thread as one batch and share a disk sync.
  void schedule_notification() {
    if (std::exchange(notification_scheduled, true)) return;
    boost::asio::post(io_context, [this] {
      notification_scheduled = false;
      on_input();
    });
  }

  boost::asio::io_context io_context{1};
  tcp::acceptor acceptor;
  std::uint16_t port;
  boost::asio::steady_timer accept_retry_timer{io_context};
  std::function<void()> on_input;
  bool notification_scheduled = false;
  RequestDispatcher dispatcher;
  ConnectionContext connection_context;
  std::thread thread;
};

HttpServer::HttpServer(const Rig& rig, NodeId node, HttpServerOptions options)
    : state_(std::make_unique<State>(rig, node, options)) {
  state_->thread = std::thread([&state = *state_, on_start = std::move(options.on_thread_start)] {
    ::pthread_setname_np(::pthread_self(), "http");
    on_start();
    state.accept_connections();
    state.io_context.run();
  });
}

HttpServer::~HttpServer() {
  state_->io_context.stop();
  state_->thread.join();
}

std::uint16_t HttpServer::get_port() const {
  return state_->port;
}

ControlInput HttpServer::take_input() {
  return state_->dispatcher.take_input();
}

void HttpServer::deliver_replies(std::vector<AttemptReply> replies) {
  if (replies.empty()) return;
  boost::asio::post(state_->io_context, [this, replies = std::move(replies)] {
    state_->dispatcher.deliver_replies(replies);
  });
}

void HttpServer::deliver_status(ClusterStatus status) {
  boost::asio::post(state_->io_context, [this, status = std::move(status)] {
    state_->dispatcher.deliver_status(status);
  });
}

void HttpServer::deliver_media_version(MediaVersion version) {
  boost::asio::post(state_->io_context,
                    [this, version] { state_->dispatcher.deliver_media_version(version); });
}

}  // namespace cuelock
