#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "transfer/connection.h"

namespace cuelock {

/// Listens on a TCP port, and serves each connection on a low-priority thread of its own. Declare
/// it after the members that its handler uses.
class ConnectionAcceptor {
 public:
  /// A further connection replaces an unauthenticated one, or else is closed at once.
  static constexpr std::size_t kMaxConnectionCount = 8;

  /// A source that it rejects cannot occupy a connection, even for the duration of a handshake.
  using SourceFilter = std::function<bool(in_addr source)>;
  /// An exception ends only that connection. The handler sets the flag when the peer has proved its
  /// key.
  using Handler =
      std::function<void(Connection, const StopSignal&, std::atomic<bool>& is_authenticated)>;

  /// `thread_name` must be a string literal. Throws std::system_error if it cannot listen.
  ConnectionAcceptor(const char* thread_name, const sockaddr_in& address, SourceFilter is_permitted,
                     Handler serve_connection);
  ~ConnectionAcceptor() { stop_.request_stop(); }

 private:
  void accept_connections() const;

  const SourceFilter is_permitted_;
  const Handler serve_connection_;
  FileDescriptor listener_;
  StopSignal stop_;
  std::jthread thread_;
};

}  // namespace cuelock
