#include "dmx/dmx_codec.h"

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/hash.h"
#include "config/dmx_config.h"

namespace cuelock {
namespace {

using boost::endian::big_uint16_t;
using boost::endian::big_uint32_t;

/// The id, then the opcode 0x5000 with its low byte first.
constexpr std::string_view kArtDmxPrefix{"Art-Net\0\x00\x50", 10};
/// The sizes of the preamble and the postamble, then the ACN packet identifier.
constexpr std::string_view kSacnPrefix{
    "\x00\x10\x00\x00"
    "ASC-E1.17\0\0\0",
    16};

struct ArtDmxHeader {
  big_uint16_t protocol_version;
  std::uint8_t sequence;
  std::uint8_t physical_port;
  boost::endian::little_uint16_t port_address;
  big_uint16_t channel_count;
};

struct SacnHeader {
  big_uint16_t root_length;
  big_uint32_t root_vector;
  std::array<char, 16> component_id;
  big_uint16_t framing_length;
  big_uint32_t framing_vector;
  std::array<char, 64> source_name;
  std::uint8_t priority;
  big_uint16_t synchronization_address;
  std::uint8_t sequence;
  std::uint8_t options;
  big_uint16_t universe;
  big_uint16_t dmp_length;
  std::uint8_t dmp_vector;
  std::uint8_t address_type;
  big_uint16_t first_address;
  big_uint16_t address_increment;
  /// Includes the start code.
  big_uint16_t value_count;
  std::uint8_t start_code;
};
static_assert(kSacnPrefix.size() + sizeof(SacnHeader) == 126);

/// Removes `prefix` and the header from `datagram`.
template <typename Header>
std::optional<Header> take_header(std::string_view& datagram, std::string_view prefix) {
  Header header{};
  if (!datagram.starts_with(prefix) || datagram.size() < prefix.size() + sizeof header)
    return std::nullopt;
  std::memcpy(&header, &datagram[prefix.size()], sizeof header);
  datagram.remove_prefix(prefix.size() + sizeof header);
  return header;
}

}  // namespace

std::optional<DmxPacket> decode_artnet_dmx(std::string_view datagram) {
  const auto header = take_header<ArtDmxHeader>(datagram, kArtDmxPrefix);
  if (!header || header->channel_count > std::min(datagram.size(), kDmxChannelCount))
    return std::nullopt;
  DmxPacket packet{header->port_address, datagram.substr(0, header->channel_count)};
  if (header->sequence != 0) packet.sequence = header->sequence;
  return packet;
}

std::optional<DmxPacket> decode_sacn(std::string_view datagram) {
  constexpr std::uint32_t kRootDataVector = 4;
  constexpr std::uint32_t kDataPacketVector = 2;
  constexpr std::uint8_t kSetPropertyVector = 2;
  constexpr unsigned kPreviewOption = 0x80;
  constexpr unsigned kTerminatedOption = 0x40;
  const auto header = take_header<SacnHeader>(datagram, kSacnPrefix);
  if (!header || header->root_vector != kRootDataVector ||
      header->framing_vector != kDataPacketVector || header->dmp_vector != kSetPropertyVector ||
      header->start_code != 0 || (header->options & kPreviewOption) != 0 ||
      header->value_count == 0 ||
      header->value_count > std::min(datagram.size(), kDmxChannelCount) + 1)
    return std::nullopt;
  return DmxPacket{header->universe,
                   datagram.substr(0, header->value_count - 1),
                   header->sequence,
                   header->priority,
                   hash_bytes({header->component_id.data(), header->component_id.size()}),
                   (header->options & kTerminatedOption) != 0};
}

}  // namespace cuelock
