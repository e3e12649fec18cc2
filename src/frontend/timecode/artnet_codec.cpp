#include "timecode/artnet_codec.h"

#include <array>
#include <cstring>

namespace cuelock {
namespace {

/// The id, then the opcode 0x9700 with its low byte first.
constexpr std::string_view kHeader{"Art-Net\0\x00\x97", 10};

struct ArtTimeCode {
  std::array<std::uint8_t, 2> protocol_version;
  std::uint8_t filler;
  std::uint8_t stream_id;
  std::uint8_t frames;
  std::uint8_t seconds;
  std::uint8_t minutes;
  std::uint8_t hours;
  TimecodeRate type;
};

}  // namespace

Result<std::optional<Timecode>> decode_artnet_timecode(std::string_view datagram, int stream_id) {
  ArtTimeCode packet{};
  if (!datagram.starts_with(kHeader) || datagram.size() < kHeader.size() + sizeof packet)
    return std::nullopt;
  std::memcpy(&packet, &datagram[kHeader.size()], sizeof packet);
  if (packet.stream_id != stream_id) return std::nullopt;
  if (packet.type > TimecodeRate::k30)
    return make_error("the timecode type is {}; it must be from 0 to 3",
                      static_cast<int>(packet.type));
  return make_timecode({packet.hours, packet.minutes, packet.seconds, packet.frames}, packet.type);
}

}  // namespace cuelock
