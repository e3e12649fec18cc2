#pragma once

// The `control` table of cluster.toml: the inputs of the protocols that have no authentication.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "config/dmx_config.h"

namespace cuelock {

class TableReader;
struct ClusterConfig;

/// In host byte order.
using Ipv4Address = Tagged<struct Ipv4AddressTag, std::uint32_t>;

struct Subnet {
  Ipv4Address address;
  std::uint32_t mask = 0;
};

/// Either a path or a UDP port of one voter.
struct InputEndpoint {
  NodeId voter;
  /// A device node, a FIFO or a regular file.
  std::filesystem::path path;
  std::uint16_t port = 0;
  /// The voter also receives what is sent to this address.
  std::optional<Ipv4Address> broadcast_address;
  /// Every voter has this port, and `voter` is unused.
  bool is_on_all_voters = false;

  [[nodiscard]] bool is_on_voter(NodeId node) const { return is_on_all_voters || voter == node; }
};

enum class MscProfile : std::uint8_t { kStandard, kGrandMa };

struct MscFader {
  /// The first two data bytes of a SET command.
  int control_number = 0;
  /// A surface, a surface group or "all".
  std::string surfaces;
  std::size_t layer = 0;
};

struct MscInputConfig {
  InputEndpoint endpoint;
  /// If empty, the console is that of the sender's address.
  std::string console;
  MscProfile profile = MscProfile::kStandard;
  int device_id = 0;
  /// From 1 to 15.
  std::optional<int> group_id;
  std::vector<MscFader> faders;
};

enum class TimecodeProtocol : std::uint8_t { kArtNet, kMtc, kLtc };

/// A WAV header overrides `sample_rate` and `channel_count`.
struct AudioConfig {
  std::int64_t sample_rate = 48'000;
  std::size_t channel_count = 1;
  std::size_t channel_index = 0;
};

inline constexpr std::int64_t kMinSampleRate = 32'000;
inline constexpr std::int64_t kMaxSampleRate = 192'000;
inline constexpr std::size_t kMaxChannelCount = 64;

struct TimecodeReaderConfig {
  InputEndpoint endpoint;
  TimecodeProtocol protocol = TimecodeProtocol::kArtNet;
  std::string source;
  /// The number of earlier readers of `source` in the file.
  std::int64_t rank = 0;
  int stream_id = 0;  ///< Art-Net
  AudioConfig audio;  ///< LTC
};

struct ControlConfig {
  std::vector<Subnet> allowed_sources{{Ipv4Address(0x7f000000), 0xff000000}};
  /// These addresses are allowed too.
  std::map<Ipv4Address, std::string> console_names;
  /// 0 selects the port from which a message came.
  std::uint16_t osc_reply_port = 0;
  /// Every voter listens on these too. Another program assigns each to one host at a time.
  std::vector<Ipv4Address> floating_addresses;
  /// Broadcast or multicast. Every voter receives OSC and the MSC inputs of all voters on these.
  std::vector<Ipv4Address> broadcast_addresses;
  std::vector<MscInputConfig> msc_inputs;
  std::vector<TimecodeReaderConfig> timecode_readers;
  /// Every voter receives these.
  std::vector<DmxUniverse> dmx_universes;

  /// The Request::console of a sender, or nothing if `address` is not allowed.
  [[nodiscard]] std::optional<std::string> find_console(Ipv4Address address) const;
  /// Those of the MSC inputs and of the timecode readers.
  [[nodiscard]] std::vector<InputEndpoint> list_endpoints() const;
};

[[nodiscard]] bool is_multicast_address(Ipv4Address address);
[[nodiscard]] std::string format_ipv4_address(Ipv4Address address);

/// Reads the optional table `control` of `root`. `cluster` must have its nodes.
[[nodiscard]] ControlConfig read_control_config(const TableReader& root,
                                                const ClusterConfig& cluster);

}  // namespace cuelock
