#pragma once

#include <thread>

#include "media/host_budget.h"
#include "media/media_library.h"
#include "transfer/connection.h"
#include "transfer/peer_network.h"

namespace cuelock {

/// Serves the chunks of a player's open versions, with one low-priority thread per connection. It
/// verifies every chunk immediately before it sends it.
class ChunkServer {
 public:
  /// Further connections are closed at once, and their clients try another peer.
  static constexpr std::size_t kMaxConnectionCount = 8;

  /// Throws std::system_error if it cannot listen.
  ChunkServer(const PeerNetwork& network, const MediaLibrary& library, RateLimiter limiter);
  ~ChunkServer() { stop_.request_stop(); }

 private:
  void accept_connections();
  void serve_connection(FileDescriptor socket);
  void serve_request(Connection& connection, const ChunkRequest& request, ExtentBuffer& buffer);

  const PeerNetwork& network_;
  const MediaLibrary& library_;
  const RateLimiter limiter_;
  FileDescriptor listener_;
  StopSignal stop_;
  std::jthread acceptor_;
};

}  // namespace cuelock
