#pragma once

#include <functional>

#include "osc/osc_codec.h"

namespace cuelock {

/// Delimits the packets of one TCP connection. If the first byte received is 0, each packet has a
/// length prefix (OSC 1.0). Otherwise the framing is SLIP (OSC 1.1), with or without a leading END.
class OscFramer {
 public:
  /// Calls `on_packet` for each packet that `bytes` complete. After an error the stream is
  /// unusable.
  [[nodiscard]] Result<> read_packets(std::string_view bytes,
                                      const std::function<void(std::string_view)>& on_packet);
  /// For `on_packet`: whether more of `bytes` follows its packet.
  [[nodiscard]] bool has_unread_bytes() const { return unread_byte_count_ > 0; }
  /// Uses the peer's framing, and for SLIP an END at both ends.
  [[nodiscard]] std::string frame_packet(std::string_view packet) const;

 private:
  // Each returns whether `packet_` is complete.
  bool add_prefixed_byte(char byte);
  bool add_slip_byte(char byte);

  std::optional<bool> has_length_prefix_;
  std::string packet_;
  std::size_t prefix_byte_count_ = 0;
  std::size_t declared_bytes_ = 0;
  std::size_t unread_byte_count_ = 0;
  bool is_escaped_ = false;
};

}  // namespace cuelock
