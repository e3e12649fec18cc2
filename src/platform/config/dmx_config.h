#pragma once

// The `control.dmx` tables of cluster.toml: which DMX channels operate which layers.

#include <cstdint>
#include <string>
#include <vector>

#include "model/rig.h"

namespace cuelock {

class TableReader;

inline constexpr std::size_t kDmxChannelCount = 512;

enum class DmxProtocol : std::uint8_t { kArtNet, kSacn };

/// The channels of one layer, or of the master.
struct DmxFixture {
  /// The offset of the first channel in the universe: its address minus 1.
  std::size_t offset = 0;
  /// A surface, a surface group or "all".
  std::string surfaces;
  std::size_t layer = 0;

  [[nodiscard]] std::size_t count_channels() const { return layer == kMasterLayer ? 2 : 7; }
};

struct DmxUniverse {
  DmxProtocol protocol = DmxProtocol::kArtNet;
  std::uint16_t number = 0;
  /// No two share a channel.
  std::vector<DmxFixture> fixtures;

  [[nodiscard]] std::uint16_t get_port() const {
    return protocol == DmxProtocol::kArtNet ? 6454 : 5568;
  }
};

/// Reads the optional array `dmx` of the table `control`.
[[nodiscard]] std::vector<DmxUniverse> read_dmx_config(const TableReader& control);

}  // namespace cuelock
