#include "msc/msc_codec.h"

#include <array>

namespace cuelock {

std::optional<MscMessage> decode_msc_message(const MidiMessage& message) {
  constexpr std::uint8_t kShowControl = 0x02;
  constexpr std::size_t kHeaderBytes = 6;
  if (message.size() <= kHeaderBytes || message[1] != kUniversalRealTime ||
      message[3] != kShowControl)
    return std::nullopt;
  return MscMessage{message[2], message[4], static_cast<MscCommand>(message[5]),
                    std::string(message.begin() + kHeaderBytes, message.end() - 1)};
}

Result<MscCue> decode_msc_cue(std::string_view data) {
  std::array<std::string, 4> fields;
  std::size_t index = 0;
  for (const char character : data) {
    auto& field = fields[index];
    if (character == '\0') {
      // Only the cue number may be empty before another field, as in Eos's "next cue of a list".
      if ((index == 0 || !field.empty()) && index + 1 < fields.size()) ++index;
    } else if (character == '.' || character == ' ') {
      if (!field.ends_with('.') && (character == '.' || !field.empty())) field += '.';
    } else if (character >= '0' && character <= '9') {
      field += character;
    } else {
      return make_error("the cue data has the byte {:02X}, which is not a digit or a dot",
                        +character);
    }
  }
  for (auto& field : fields) {
    if (field == ".") return make_error("a field of the cue data has no digit");
    if (field.ends_with('.')) field.pop_back();
  }
  return MscCue{fields[0], fields[1], fields[2]};
}

bool remove_grandma_header(std::string_view& datagram) {
  constexpr std::string_view kSignature{"GMA\0MSC\0", 8};
  // Senders disagree about the length that follows the signature, so it is not used.
  constexpr std::size_t kHeaderBytes = kSignature.size() + 4;
  if (datagram.size() < kHeaderBytes || !datagram.starts_with(kSignature)) return false;
  datagram.remove_prefix(kHeaderBytes);
  return true;
}

}  // namespace cuelock
