#include "http/websocket_frames.h"

#include <array>
#include <boost/beast/websocket/detail/hybi13.hpp>
#include <cstring>
#include <utility>

namespace cuelock {
namespace {

using enum WebSocketOpcode;
using enum WebSocketCloseCode;

constexpr unsigned kFinalBit = 0x80;
constexpr unsigned kMaskBit = 0x80;
constexpr std::size_t kMaskBytes = 4;
constexpr std::size_t kMaxShortLength = 125;
constexpr unsigned kTwoByteLength = 126;
constexpr unsigned kEightByteLength = 127;

struct FrameHeader {
  bool is_final = false;
  bool is_masked = false;
  /// Includes the reserved bits, so that any of them makes it invalid.
  WebSocketOpcode opcode = kText;
  /// Includes the mask.
  std::size_t header_bytes = 0;
  std::uint64_t payload_bytes = 0;
};

std::optional<FrameHeader> parse_frame_header(std::string_view input) {
  if (input.size() < 2) return std::nullopt;
  const unsigned first = static_cast<unsigned char>(input[0]);
  const unsigned second = static_cast<unsigned char>(input[1]);
  std::uint64_t length = second & ~kMaskBit;
  std::size_t length_bytes = 0;
  if (length > kMaxShortLength) length_bytes = std::exchange(length, 0) == kTwoByteLength ? 2 : 8;
  if (input.size() < 2 + length_bytes) return std::nullopt;
  for (const unsigned char byte : input.substr(2, length_bytes)) length = (length << 8U) | byte;
  return FrameHeader{(first & kFinalBit) != 0, (second & kMaskBit) != 0,
                     static_cast<WebSocketOpcode>(first & ~kFinalBit),
                     2 + length_bytes + kMaskBytes, length};
}

std::optional<WebSocketCloseCode> find_violation(const FrameHeader& header, bool has_fragments,
                                                 std::size_t max_payload_bytes) {
  if (!header.is_masked) return kProtocolError;
  if (header.opcode >= kClose) {
    if (header.opcode > kPong || !header.is_final || header.payload_bytes > kMaxShortLength) {
      return kProtocolError;
    }
    return std::nullopt;
  }
  if (header.opcode == kBinary) return kUnsupportedData;
  if (header.opcode != (has_fragments ? kContinuation : kText)) return kProtocolError;
  if (header.payload_bytes > max_payload_bytes) return kMessageTooLarge;
  return std::nullopt;
}

std::string unmask_payload(std::string_view mask, std::string_view masked_payload) {
  std::string payload(masked_payload);
  std::uint32_t mask_word = 0;
  std::memcpy(&mask_word, mask.data(), mask.size());
  char* bytes = payload.data();
  std::size_t offset = 0;
  for (std::uint32_t word = 0; offset + kMaskBytes <= masked_payload.size(); offset += kMaskBytes) {
    std::memcpy(&word, bytes + offset, kMaskBytes);
    word ^= mask_word;
    std::memcpy(bytes + offset, &word, kMaskBytes);
  }
  for (; offset < payload.size(); ++offset) bytes[offset] ^= mask[offset % kMaskBytes];
  return payload;
}

}  // namespace

tl::expected<std::optional<WebSocketMessage>, WebSocketCloseCode> WebSocketReader::read_message(
    std::string_view& input, std::size_t max_bytes) {
  while (const auto header = parse_frame_header(input)) {
    const auto received_bytes = std::min(fragments_ ? fragments_->size() : 0, max_bytes);
    if (const auto code = find_violation(*header, has_fragments(), max_bytes - received_bytes)) {
      return tl::unexpected(*code);
    }
    const auto frame_bytes = header->header_bytes + header->payload_bytes;
    if (input.size() < frame_bytes) break;
    auto payload = unmask_payload(input.substr(header->header_bytes - kMaskBytes, kMaskBytes),
                                  input.substr(header->header_bytes, header->payload_bytes));
    input.remove_prefix(frame_bytes);
    if (header->opcode >= kClose) return WebSocketMessage{header->opcode, std::move(payload)};
    if (fragments_) {
      *fragments_ += payload;
    } else {
      fragments_ = std::move(payload);
    }
    if (header->is_final) return WebSocketMessage{kText, *std::exchange(fragments_, std::nullopt)};
  }
  return std::nullopt;
}

std::string format_websocket_header(WebSocketOpcode opcode, std::size_t payload_bytes) {
  std::string header(1, static_cast<char>(kFinalBit | static_cast<unsigned>(opcode)));
  unsigned length_bytes = 1;
  if (payload_bytes > kMaxShortLength) {
    length_bytes = payload_bytes <= UINT16_MAX ? 2 : 8;
    header += static_cast<char>(length_bytes == 2 ? kTwoByteLength : kEightByteLength);
  }
  while (length_bytes-- > 0) header += static_cast<char>(payload_bytes >> (8 * length_bytes));
  return header;
}

std::string compute_websocket_accept(std::string_view key) {
  boost::beast::websocket::detail::sec_ws_accept_type accept;
  boost::beast::websocket::detail::make_sec_ws_accept(accept, key);
  return {accept.data(), accept.size()};
}

}  // namespace cuelock
