#pragma once

// The server's side of RFC 6455 framing, without extensions. Beast's WebSocket stream can neither
// report a kernel timestamp nor send one encoded frame to many clients from another thread.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace cuelock {

/// The length of Sec-WebSocket-Key.
inline constexpr std::size_t kWebSocketKeyBytes = 24;

enum class WebSocketOpcode : std::uint8_t {
  kContinuation = 0,
  kText = 1,
  kBinary = 2,
  kClose = 8,
  kPing = 9,
  kPong = 10,
};

enum class WebSocketCloseCode : std::uint16_t {
  kNormal = 1000,
  kProtocolError = 1002,
  kUnsupportedData = 1003,
  kInvalidUtf8 = 1007,
  kPolicyViolation = 1008,
  kMessageTooLarge = 1009,
};

struct WebSocketMessage {
  WebSocketOpcode opcode = WebSocketOpcode::kText;
  std::string payload;
  bool operator==(const WebSocketMessage&) const = default;
};

class WebSocketReader {
 public:
  /// Removes complete frames from `input` until it has a text message of up to `max_bytes` or a
  /// control frame. Returns nothing if that needs more input. An error ends the connection.
  [[nodiscard]] tl::expected<std::optional<WebSocketMessage>, WebSocketCloseCode> read_message(
      std::string_view& input, std::size_t max_bytes);
  [[nodiscard]] bool has_fragments() const { return fragments_.has_value(); }

 private:
  std::optional<std::string> fragments_;
};

/// The bytes that precede an unfragmented payload.
[[nodiscard]] std::string format_websocket_header(WebSocketOpcode opcode,
                                                  std::size_t payload_bytes);
/// The value of Sec-WebSocket-Accept for that of Sec-WebSocket-Key.
[[nodiscard]] std::string compute_websocket_accept(std::string_view key);

}  // namespace cuelock
