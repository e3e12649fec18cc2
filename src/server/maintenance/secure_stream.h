#pragma once

#include <string>

#include "transfer/connection.h"

namespace cuelock {

/// Encrypted messages on a TCP connection. The keys of the two directions depend on a random
/// challenge from each side, so a message cannot be forged, reordered, reflected or replayed on
/// another connection. Every method throws std::system_error.
class SecureStream {
 public:
  /// Exchanges the challenges. `timeout` applies to that, and to each later message.
  SecureStream(Connection connection, const ClusterKey& key, Connection::Side side,
               Duration timeout);

  void set_timeout(Duration timeout) { timeout_ = timeout; }
  void send_message(std::string_view message);
  /// Refuses a message of more than `max_bytes` before it allocates memory for it.
  [[nodiscard]] std::string receive_message(std::size_t max_bytes);

 private:
  struct Direction {
    ClusterKey key{};
    std::array<unsigned char, 24> nonce{};
  };

  Connection connection_;
  Duration timeout_;
  Direction outgoing_;
  Direction incoming_;
};

}  // namespace cuelock
