#pragma once

#include <list>

#include "media/host_budget.h"
#include "media/media_library.h"
#include "transfer/connection_acceptor.h"
#include "transfer/peer_network.h"
#include "transfer/secure_stream.h"

namespace cuelock {

/// Serves the chunks of a player's open versions, with one low-priority thread per connection. It
/// verifies every chunk immediately before it sends it.
class ChunkServer {
 public:
  /// Throws std::system_error if it cannot listen.
  ChunkServer(const PeerNetwork& network, const MediaLibrary& library, RateLimiter limiter);

 private:
  [[nodiscard]] bool is_peer(in_addr source) const;
  void serve_connection(Connection connection, const StopSignal& stop,
                        std::atomic<bool>& is_authenticated);
  void serve_request(SecureStream& stream, const ChunkRequest& request, ExtentBuffer& buffer,
                     const StopSignal& stop);

  const PeerNetwork& network_;
  const MediaLibrary& library_;
  const RateLimiter limiter_;
  std::list<ConnectionAcceptor> acceptors_;
};

}  // namespace cuelock
