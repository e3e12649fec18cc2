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

  template <typename Value>
  void send_value(const Value& value) {
    static_assert(std::has_unique_object_representations_v<Value>);
    send_message({reinterpret_cast<const char*>(&value), sizeof(value)});
  }
  /// A short message is padded with zeros.
  template <typename Value>
  [[nodiscard]] Value receive_value() {
    Value value{};
    receive_message(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return value;
  }

  /// For bytes that the receiver verifies by a digest from a sealed message.
  void send_unsealed(std::span<const char> bytes);
  void receive_unsealed(std::span<char> bytes);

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
