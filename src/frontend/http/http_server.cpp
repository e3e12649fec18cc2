#include "http/http_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "http/client_connection.h"
#include "http/event_broadcaster.h"
#include "system/clock.h"
#include "system/descriptor_limit.h"
#include "system/socket.h"
#include "system/system_call.h"
#include "system/tcp_endpoint.h"

namespace cuelock {

using boost::asio::ip::tcp;
using boost::system::error_code;

struct HttpListener {
  tcp::acceptor acceptor;
  boost::asio::steady_timer retry_timer{acceptor.get_executor()};
};

namespace {

/// For the node's files and its other sockets.
constexpr std::size_t kReservedDescriptorCount = 64;
constexpr std::size_t kMaxAcceptsPerEvent = 32;
constexpr Duration kAcceptRetryInterval = 5ms;

/// Raises the descriptor limit, and returns how many connections it permits per access level.
std::size_t raise_connection_limit() {
  const auto descriptor_count =
      std::max<std::size_t>(raise_descriptor_limit(), 2 * kReservedDescriptorCount);
  return (descriptor_count - kReservedDescriptorCount) / kAccessLevelCount;
}

tcp::acceptor open_acceptor(boost::asio::io_context& io_context, const std::string& host,
                            std::uint16_t port) {
  const auto address = resolve_address(host, port);
  if (!address) throw std::runtime_error(address.error().message);
  try {
    tcp::acceptor acceptor(io_context, tcp::v4());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    // Connections inherit these two options, so bytes that arrive before accept are stamped too.
    acceptor.set_option(tcp::no_delay(true));
    enable_receive_timestamps(acceptor.native_handle());
    acceptor.non_blocking(true);
    bind_socket(acceptor.native_handle(), *address);
    acceptor.listen();
    return acceptor;
  } catch (const boost::system::system_error& error) {
    throw std::system_error(error.code().value(), std::generic_category(),
                            fmt::format("cannot listen on {}:{}", host, port));
  }
}

std::vector<HttpListener> open_listeners(boost::asio::io_context& io_context,
                                         const HttpServerOptions& options) {
  std::vector<HttpListener> listeners;
  for (const std::string& host : {options.host, options.second_host}) {
    if (!host.empty()) listeners.push_back({open_acceptor(io_context, host, options.port)});
  }
  for (const std::string& host : options.floating_hosts)
    listeners.push_back({open_acceptor(io_context, host, options.port)});
  return listeners;
}

}  // namespace

struct HttpServer::State {
  State(ControlHub& hub, const HttpServerOptions& options)
      : listeners(open_listeners(hub.get_io_context(), options)),
        port(listeners.front().acceptor.local_endpoint().port()),
        documents(hub, options),
        dispatcher(hub, documents),
        broadcaster(hub),
        background_thread(hub, "connections"),
        connection_context{.router = {hub.get_rig().get_role(hub.get_node()), options},
                           .dispatcher = dispatcher,
                           .broadcaster = broadcaster,
                           .background_thread = background_thread,
                           .rig_json = documents.get_rig_json(),
                           .tls_context = options.tls ? make_tls_context(*options.tls) : nullptr,
                           .max_connection_count =
                               std::min(options.max_connection_count, raise_connection_limit()),
                           .receive_timeout = options.receive_timeout} {}

  void accept_connections(HttpListener& listener) {
    error_code error;
    for (std::size_t count = 0; count < kMaxAcceptsPerEvent; ++count) {
      tcp::endpoint peer;
      auto socket = listener.acceptor.accept(peer, error);
      if (error) break;
      std::make_shared<ClientConnection>(std::move(socket), peer.address().to_string(),
                                         connection_context)
          ->start_serving();
    }
    if (!error || error == boost::asio::error::would_block) return wait_for_connections(listener);
    listener.retry_timer.expires_after(kAcceptRetryInterval);
    listener.retry_timer.async_wait(
        [this, &listener](error_code) { accept_connections(listener); });
  }

  void wait_for_connections(HttpListener& listener) {
    listener.acceptor.async_wait(tcp::acceptor::wait_read,
                                 [this, &listener](error_code) { accept_connections(listener); });
  }

  std::vector<HttpListener> listeners;
  std::uint16_t port;
  DocumentService documents;
  RequestDispatcher dispatcher;
  EventBroadcaster broadcaster;
  BackgroundThread background_thread;
  ConnectionContext connection_context;
};

HttpServer::HttpServer(ControlHub& hub, const HttpServerOptions& options)
    : state_(std::make_unique<State>(hub, options)) {
  for (HttpListener& listener : state_->listeners) state_->wait_for_connections(listener);
}

HttpServer::~HttpServer() = default;

std::uint16_t HttpServer::get_port() const {
  return state_->port;
}

}  // namespace cuelock
