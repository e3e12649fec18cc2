#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace cuelock {

/// The levels of one universe.
struct DmxPacket {
  std::uint16_t universe = 0;
  /// At most 512, from channel 1. A view of the datagram.
  std::string_view channels;
  /// Unset if an Art-Net sender does not number its packets.
  std::optional<std::uint8_t> sequence;
  /// The rest is for sACN only.
  std::uint8_t priority = 0;
  /// A hash of the component identifier.
  std::uint64_t source_id = 0;
  /// The source has stopped, and `channels` are void.
  bool is_terminated = false;
};

/// Nothing unless `datagram` is a complete ArtDmx packet.
[[nodiscard]] std::optional<DmxPacket> decode_artnet_dmx(std::string_view datagram);
/// Nothing unless `datagram` is a complete E1.31 data packet with live levels, which excludes
/// preview data and other start codes.
[[nodiscard]] std::optional<DmxPacket> decode_sacn(std::string_view datagram);

}  // namespace cuelock
