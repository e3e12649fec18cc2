#include "config/dmx_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "parsing/table_reader.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxUniverseCount = 64;
constexpr std::size_t kMaxPatchCount = 4096;

DmxUniverse& select_universe(const TableReader& table, std::vector<DmxUniverse>& universes) {
  const auto name = boost::erase_all_copy(boost::to_lower_copy(table.get_string("protocol")), "-");
  if (name != "artnet" && name != "sacn") table.reject_key("protocol", "must be artnet or sacn");
  const auto protocol = name == "sacn" ? DmxProtocol::kSacn : DmxProtocol::kArtNet;
  const auto number = table.get_integer(
      "universe", name == "sacn" ? IntegerRange{1, 63'999} : IntegerRange{0, 32'767});
  for (auto& universe : universes) {
    if (universe.protocol == protocol && universe.number == number) return universe;
  }
  if (universes.size() == kMaxUniverseCount)
    table.reject_key("universe", fmt::format("exceeds the limit of {}", kMaxUniverseCount));
  return universes.emplace_back(protocol, number);
}

void add_fixture(const TableReader& table, const DmxFixture& fixture, DmxUniverse& universe) {
  const auto end = fixture.offset + fixture.count_channels();
  if (end > kDmxChannelCount)
    table.reject_key("address", fmt::format("puts a fixture on channel {}, past 512", end));
  for (const auto& other : universe.fixtures) {
    if (other.offset < end && fixture.offset < other.offset + other.count_channels())
      table.reject_key("address", fmt::format("overlaps the fixture at {}", other.offset + 1));
  }
  universe.fixtures.push_back(fixture);
}

}  // namespace

std::vector<DmxUniverse> read_dmx_config(const TableReader& control) {
  std::vector<DmxUniverse> universes;
  for (const auto& table : control.get_optional_tables("dmx", kMaxPatchCount)) {
    const bool is_master = table.get_boolean("master", false);
    std::vector<std::string_view> keys{"protocol", "universe", "address", "surfaces", "master"};
    if (!is_master) keys.insert(keys.end(), {"layer", "layer_count"});
    table.reject_unknown_keys(keys);
    auto& universe = select_universe(table, universes);
    DmxFixture fixture{.surfaces = table.get_name("surfaces")};
    fixture.offset = table.get_integer("address", {1, kDmxChannelCount}) - 1;
    fixture.layer = is_master ? kMasterLayer : table.get_integer("layer", {0, kLayerCount - 1}, 0);
    const auto max_count = static_cast<std::int64_t>(kLayerCount - fixture.layer);
    for (auto count = table.get_integer("layer_count", {1, max_count}, 1); count > 0; --count) {
      add_fixture(table, fixture, universe);
      fixture.offset += fixture.count_channels();
      ++fixture.layer;
    }
  }
  return universes;
}

}  // namespace cuelock
