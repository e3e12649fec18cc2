#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace cuelock {

inline constexpr std::uint8_t kSysExStart = 0xf0;
inline constexpr std::uint8_t kQuarterFrame = 0xf1;
inline constexpr std::uint8_t kSysExEnd = 0xf7;
/// The manufacturer id of MSC and MTC messages.
inline constexpr std::uint8_t kUniversalRealTime = 0x7f;
/// The limit that MIDI Show Control sets.
inline constexpr std::size_t kMaxSysExBytes = 128;

/// Starts with its status byte. A system-exclusive message ends with kSysExEnd.
using MidiMessage = std::vector<std::uint8_t>;

/// Extracts the system-exclusive messages and quarter frames from a MIDI byte stream. It skips all
/// other messages, with or without running status, and real-time bytes at any position.
class MidiParser {
 public:
  [[nodiscard]] std::vector<MidiMessage> parse_bytes(std::string_view bytes);

 private:
  /// Empty while data bytes are being skipped.
  MidiMessage partial_message_;
};

}  // namespace cuelock
