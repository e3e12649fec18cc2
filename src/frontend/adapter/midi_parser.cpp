#include "adapter/midi_parser.h"

#include <utility>

namespace cuelock {

std::vector<MidiMessage> MidiParser::parse_bytes(std::string_view bytes) {
  constexpr std::uint8_t kFirstStatus = 0x80;
  constexpr std::uint8_t kFirstRealTimeStatus = 0xf8;
  std::vector<MidiMessage> messages;
  for (const std::uint8_t byte : bytes) {
    if (byte == kSysExStart || byte == kQuarterFrame) {
      partial_message_.assign(1, byte);
      continue;
    }
    if (byte >= kFirstRealTimeStatus || partial_message_.empty()) continue;
    partial_message_.push_back(byte);
    const bool is_data = byte < kFirstStatus;
    if (partial_message_.front() == kSysExStart ? byte == kSysExEnd : is_data) {
      messages.push_back(std::exchange(partial_message_, {}));
    } else if (!is_data || partial_message_.size() == kMaxSysExBytes) {
      // MIDI lets any status byte end a SysEx message, but a truncated GO 12 would fire cue 1.
      partial_message_.clear();
    }
  }
  return messages;
}

}  // namespace cuelock
