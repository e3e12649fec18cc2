#include "osc/osc_framer.h"

namespace cuelock {
namespace {

constexpr std::size_t kPrefixBytes = 4;
// RFC 1055
constexpr char kEnd = '\xc0';
constexpr char kEscape = '\xdb';
constexpr char kEscapedEnd = '\xdc';
constexpr char kEscapedEscape = '\xdd';

}  // namespace

Result<> OscFramer::read_packets(std::string_view bytes,
                                 const std::function<void(std::string_view)>& on_packet) {
  unread_byte_count_ = bytes.size();
  for (const char byte : bytes) {
    --unread_byte_count_;
    if (!has_length_prefix_) {
      // Otherwise the body of a web page's HTTP request to this port would count as packets.
      if (byte != 0 && byte != kEnd && byte != '/' && byte != '#')
        return make_error("the connection starts with neither a length prefix nor a SLIP packet");
      has_length_prefix_ = byte == 0;
    }
    const bool is_complete = *has_length_prefix_ ? add_prefixed_byte(byte) : add_slip_byte(byte);
    if (std::max(declared_bytes_, packet_.size()) > kMaxOscPacketBytes)
      return make_error("a packet may have at most {} bytes", kMaxOscPacketBytes);
    if (!is_complete) continue;
    if (!packet_.empty()) on_packet(packet_);
    packet_.clear();
    prefix_byte_count_ = declared_bytes_ = 0;
  }
  return {};
}

bool OscFramer::add_prefixed_byte(char byte) {
  if (prefix_byte_count_ < kPrefixBytes) {
    ++prefix_byte_count_;
    declared_bytes_ = (declared_bytes_ << 8U) | static_cast<unsigned char>(byte);
  } else {
    packet_ += byte;
  }
  return prefix_byte_count_ == kPrefixBytes && packet_.size() == declared_bytes_;
}

bool OscFramer::add_slip_byte(char byte) {
  const bool was_escaped = std::exchange(is_escaped_, byte == kEscape);
  if (was_escaped && (byte == kEscapedEnd || byte == kEscapedEscape)) {
    packet_ += byte == kEscapedEnd ? kEnd : kEscape;
  } else if (byte != kEnd && byte != kEscape) {
    packet_ += byte;
  }
  return byte == kEnd;
}

std::string OscFramer::frame_packet(std::string_view packet) const {
  std::string frame;
  if (has_length_prefix_.value_or(false)) {
    for (const unsigned shift : {24, 16, 8, 0}) frame += static_cast<char>(packet.size() >> shift);
    return frame.append(packet);
  }
  frame += kEnd;
  for (const char byte : packet) {
    if (byte == kEnd || byte == kEscape) {
      frame += {kEscape, byte == kEnd ? kEscapedEnd : kEscapedEscape};
    } else {
      frame += byte;
    }
  }
  return frame += kEnd;
}

}  // namespace cuelock
