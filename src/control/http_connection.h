#pragma once

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <list>
#include <memory>

#include "control/http_router.h"
#include "control/request_dispatcher.h"

namespace cuelock {

class HttpConnection;
using ConnectionList = std::list<std::shared_ptr<HttpConnection>>;

/// What the connections of one server share.
struct ConnectionContext {
  static constexpr std::size_t kReceiveBufferBytes = 64UL << 10;

  HttpRouter router;
  RequestDispatcher& dispatcher;
  std::size_t max_connection_count;
  Duration receive_timeout;

  /// Indexed by the highest Access that a connection has shown; least recently used first. A full
  /// list evicts its own first element, so clients without the operator token cannot displace a
  /// console, and abandoned connections cannot exclude a new one.
  std::array<ConnectionList, kAccessLevelCount> connections;
  std::size_t buffered_body_bytes = 0;
  std::array<char, kReceiveBufferBytes> receive_buffer{};
};

/// Serves pipelined HTTP/1.1 requests on `socket` until it is closed or evicted.
void start_connection(boost::asio::ip::tcp::socket socket, ConnectionContext& context);

}  // namespace cuelock
