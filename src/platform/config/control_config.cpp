#include "config/control_config.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "config/cluster_config.h"
#include "parsing/table_reader.h"

namespace cuelock {
namespace {

/// Applies separately to subnets, MSC inputs, the faders of one input and timecode readers.
constexpr std::size_t kMaxEntryCount = 64;
constexpr std::uint16_t kArtNetPort = 6454;

Result<Ipv4Address> parse_ipv4_address(const std::string& text) {
  in_addr address{};
  if (::inet_pton(AF_INET, text.c_str(), &address) == 1) return Ipv4Address(ntohl(address.s_addr));
  return make_error("{:?} is not an IPv4 address", text);
}

Result<Subnet> parse_subnet(const std::string& text) {
  const auto slash_index = text.find('/');
  unsigned prefix_length = 32;
  if (slash_index != std::string::npos) {
    const auto digits = std::string_view(text).substr(slash_index + 1);
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), prefix_length);
    if (error != std::errc{} || end != digits.end() || prefix_length > 32)
      return make_error("the prefix length of {:?} must be from 0 to 32", text);
  }
  return parse_ipv4_address(text.substr(0, slash_index)).map([&](Ipv4Address address) {
    return Subnet{address, static_cast<std::uint32_t>(~0ULL << (32 - prefix_length))};
  });
}

template <typename Enum>
Enum read_choice(const TableReader& table, std::string_view key,
                 std::initializer_list<std::string_view> names) {
  auto name = table.get_string(key);
  std::erase(name, '-');
  for (char& character : name) character = std::tolower(character, std::locale::classic());
  const auto* found = std::ranges::find(names, name);
  if (found != names.end()) return static_cast<Enum>(found - names.begin());
  table.reject_key(key, fmt::format("is {:?}; it must be one of {}", table.get_string(key),
                                    fmt::join(names, ", ")));
}

void check_port_is_free(const TableReader& table, const ClusterConfig& cluster,
                        const InputEndpoint& endpoint) {
  for (const NodeId voter : cluster.rig.list_nodes(Role::kVoter)) {
    const auto& node = cluster.get_node(voter);
    if (endpoint.is_on_voter(voter) &&
        (endpoint.port == node.osc_port || endpoint.port == node.cluster_port ||
         endpoint.port == node.cluster_port + kDeferredPortOffset)) {
      table.reject_key("port",
                       fmt::format("is {}, which {} already uses", endpoint.port, node.name));
    }
  }
}

InputEndpoint read_shared_endpoint(const TableReader& table, const ClusterConfig& cluster) {
  if (table.contains("path")) table.reject_key("path", "excludes voter = \"all\"");
  if (table.contains("broadcast"))
    table.reject_key("broadcast", "excludes voter = \"all\"; use control.broadcast_addresses");
  InputEndpoint endpoint{.is_on_all_voters = true};
  endpoint.port = table.get_integer("port", {1, UINT16_MAX});
  check_port_is_free(table, cluster, endpoint);
  return endpoint;
}

InputEndpoint read_endpoint(const TableReader& table, const ClusterConfig& cluster, bool has_path,
                            std::optional<std::int64_t> default_port = {}) {
  const auto name = table.get_string("voter");
  const auto voter = cluster.find_node(name);
  if (!voter || cluster.rig.get_role(*voter) != Role::kVoter)
    table.reject_key("voter", fmt::format("is {:?}; it must be a voter of this cluster", name));
  if (has_path) return {*voter, (cluster.directory / table.get_string("path")).lexically_normal()};

  InputEndpoint endpoint{*voter};
  endpoint.port = table.get_integer("port", {1, UINT16_MAX}, default_port);
  check_port_is_free(table, cluster, endpoint);
  if (table.contains("broadcast")) {
    endpoint.broadcast_address =
        table.require_value("broadcast", parse_ipv4_address(table.get_string("broadcast")));
    if (endpoint.broadcast_address->value % 4 != 3)
      table.reject_key("broadcast", "must be a broadcast address, such as 192.0.2.255");
  }
  return endpoint;
}

MscFader read_fader(const TableReader& table) {
  MscFader fader;
  if (table.contains("executor")) {
    table.reject_unknown_keys({"executor", "page", "surfaces", "layer"});
    // grandMA sends the executor, counted from 0, and then the page.
    fader.control_number = table.get_integer("executor", {1, 128}) - 1 +
                           (table.get_integer("page", {1, 127}, 1) * 128);
  } else {
    table.reject_unknown_keys({"control", "executor", "surfaces", "layer"});
    fader.control_number = table.get_integer("control", {0, 16'383});
  }
  fader.surfaces = table.get_name("surfaces");
  fader.layer = table.get_integer("layer", {0, kLayerCount - 1}, 0);
  return fader;
}

MscInputConfig read_msc_input(const TableReader& table, const ClusterConfig& cluster,
                              const std::vector<MscInputConfig>& earlier_inputs) {
  const bool has_path = table.contains("path");
  table.reject_unknown_keys({"voter", "path", "port", "broadcast", "console", "profile",
                             "device_id", "group_id", "faders"});
  if (has_path == (table.contains("port") || table.contains("broadcast")))
    table.reject_key("path", has_path ? "excludes port and broadcast" : "or port is required");
  MscInputConfig input{table.get_string("voter") == "all"
                           ? read_shared_endpoint(table, cluster)
                           : read_endpoint(table, cluster, has_path)};
  if (has_path) input.console = cluster.rig.get_node_name(input.endpoint.voter) + "-midi";
  if (table.contains("console")) input.console = table.get_name("console");
  if (table.contains("profile"))
    input.profile = read_choice<MscProfile>(table, "profile", {"standard", "grandma"});
  input.device_id = table.get_integer("device_id", {0, 111}, 0);
  if (table.contains("group_id")) input.group_id = table.get_integer("group_id", {1, 15});
  for (const auto& fader : table.get_optional_tables("faders", kMaxEntryCount))
    input.faders.push_back(read_fader(fader));

  const auto& [voter, path, port, broadcast_address, is_on_all_voters] = input.endpoint;
  for (const auto& other : earlier_inputs) {
    if (other.endpoint.path != path || other.endpoint.port != port) continue;
    if (is_on_all_voters || other.endpoint.is_on_voter(voter))
      table.reject_key(has_path ? "path" : "port", "is a duplicate");
    if (broadcast_address && other.endpoint.broadcast_address == broadcast_address &&
        other.console == input.console) {
      table.reject_key("broadcast",
                       "reaches two voters, so each GO would fire twice; give each input its own "
                       "console, and put both in one console group of the show");
    }
  }
  return input;
}

AudioConfig read_audio_config(const TableReader& table) {
  AudioConfig audio;
  audio.sample_rate =
      table.get_integer("sample_rate", {kMinSampleRate, kMaxSampleRate}, audio.sample_rate);
  const auto channel = table.get_integer("channel", {1, kMaxChannelCount}, 1);
  audio.channel_count = table.get_integer("channel_count", {channel, kMaxChannelCount}, channel);
  audio.channel_index = channel - 1;
  return audio;
}

TimecodeReaderConfig read_timecode_reader(const TableReader& table, const ClusterConfig& cluster) {
  const auto protocol = read_choice<TimecodeProtocol>(table, "protocol", {"artnet", "mtc", "ltc"});
  const bool has_path = protocol != TimecodeProtocol::kArtNet;
  std::vector<std::string_view> keys{"voter", "source", "protocol", has_path ? "path" : "port"};
  if (protocol == TimecodeProtocol::kArtNet) keys.insert(keys.end(), {"broadcast", "stream_id"});
  if (protocol == TimecodeProtocol::kLtc)
    keys.insert(keys.end(), {"sample_rate", "channel_count", "channel"});
  table.reject_unknown_keys(keys);
  return {.endpoint = read_endpoint(table, cluster, has_path, kArtNetPort),
          .protocol = protocol,
          .source = table.get_name("source"),
          .stream_id = static_cast<int>(table.get_integer("stream_id", {0, 255}, 0)),
          .audio = read_audio_config(table)};
}

std::vector<Subnet> read_subnets(const TableReader& table, std::string_view key) {
  std::vector<Subnet> subnets;
  for (const auto& text : table.get_strings(key))
    subnets.push_back(table.require_value(key, parse_subnet(text)));
  if (subnets.size() > kMaxEntryCount)
    table.reject_key(key, fmt::format("may have at most {} elements", kMaxEntryCount));
  return subnets;
}

std::vector<Ipv4Address> read_addresses(const TableReader& table, std::string_view key) {
  constexpr std::size_t kMaxAddressCount = 8;
  std::vector<Ipv4Address> addresses;
  if (!table.contains(key)) return addresses;
  for (const auto& text : table.get_strings(key)) {
    const auto address = table.require_value(key, parse_ipv4_address(text));
    if (std::ranges::count(addresses, address) > 0)
      table.reject_key(key, fmt::format("has {} twice", text));
    if (addresses.size() == kMaxAddressCount)
      table.reject_key(key, fmt::format("may have at most {} elements", kMaxAddressCount));
    addresses.push_back(address);
  }
  return addresses;
}

std::vector<Ipv4Address> read_floating_addresses(const TableReader& table,
                                                 const ClusterConfig& cluster) {
  constexpr std::string_view kKey = "floating_addresses";
  auto addresses = read_addresses(table, kKey);
  for (const Ipv4Address address : addresses) {
    const auto text = format_ipv4_address(address);
    if (address.value == INADDR_ANY || address.value >= INADDR_UNSPEC_GROUP)
      table.reject_key(kKey, fmt::format("has {}, which is not a unicast address", text));
    for (const auto& node : cluster.nodes) {
      if (std::ranges::count(node.list_hosts(), text) > 0)
        table.reject_key(kKey, fmt::format("has {}, which is an address of {}", text, node.name));
    }
  }
  return addresses;
}

std::vector<Ipv4Address> read_broadcast_addresses(const TableReader& table,
                                                  const ClusterConfig& cluster,
                                                  const std::vector<Ipv4Address>& floating) {
  constexpr std::string_view kKey = "broadcast_addresses";
  auto addresses = read_addresses(table, kKey);
  for (const Ipv4Address address : addresses) {
    const auto text = format_ipv4_address(address);
    const bool is_unicast = std::ranges::count(floating, address) > 0 ||
                            std::ranges::any_of(cluster.nodes, [&](const NodeConfig& node) {
                              return std::ranges::count(node.list_hosts(), text) > 0;
                            });
    if (is_unicast || (!is_multicast_address(address) && address.value % 4 != 3)) {
      table.reject_key(kKey, fmt::format("has {}; it must be a broadcast or multicast address, "
                                         "such as 192.0.2.255 or 239.255.78.12",
                                         text));
    }
  }
  return addresses;
}

std::map<Ipv4Address, std::string> read_console_names(const TableReader& table) {
  constexpr std::size_t kMaxNameBytes = 64;
  std::map<Ipv4Address, std::string> names;
  for (const auto& name : table.list_keys()) {
    if (name.empty() || name.size() > kMaxNameBytes)
      table.reject_key(name, fmt::format("must be a name of 1 to {} bytes", kMaxNameBytes));
    for (const auto& text : table.get_strings(name)) {
      const auto [entry, inserted] =
          names.emplace(table.require_value(name, parse_ipv4_address(text)), name);
      if (!inserted)
        table.reject_key(name, fmt::format("is a duplicate: {} has {}", entry->second, text));
    }
  }
  return names;
}

}  // namespace

std::optional<std::string> ControlConfig::find_console(Ipv4Address address) const {
  if (const auto found = console_names.find(address); found != console_names.end())
    return found->second;
  for (const auto& subnet : allowed_sources) {
    if (((subnet.address.value ^ address.value) & subnet.mask) == 0)
      return format_ipv4_address(address);
  }
  return std::nullopt;
}

std::vector<InputEndpoint> ControlConfig::list_endpoints() const {
  std::vector<InputEndpoint> endpoints;
  std::ranges::transform(msc_inputs, std::back_inserter(endpoints), &MscInputConfig::endpoint);
  std::ranges::transform(timecode_readers, std::back_inserter(endpoints),
                         &TimecodeReaderConfig::endpoint);
  return endpoints;
}

bool is_multicast_address(Ipv4Address address) {
  return IN_MULTICAST(address.value);
}

std::string format_ipv4_address(Ipv4Address address) {
  const auto get_byte = [&](unsigned shift) { return (address.value >> shift) & 0xffU; };
  return fmt::format("{}.{}.{}.{}", get_byte(24), get_byte(16), get_byte(8), get_byte(0));
}

ControlConfig read_control_config(const TableReader& root, const ClusterConfig& cluster) {
  ControlConfig config;
  if (!root.contains("control")) return config;
  const auto table = root.get_table("control");
  table.reject_unknown_keys({"allowed_sources", "consoles", "osc_reply_port", "floating_addresses",
                             "broadcast_addresses", "msc", "timecode", "dmx"});
  if (table.contains("allowed_sources"))
    config.allowed_sources = read_subnets(table, "allowed_sources");
  if (table.contains("consoles"))
    config.console_names = read_console_names(table.get_table("consoles"));
  config.osc_reply_port = table.get_integer("osc_reply_port", {1, UINT16_MAX}, 0);
  config.floating_addresses = read_floating_addresses(table, cluster);
  config.broadcast_addresses = read_broadcast_addresses(table, cluster, config.floating_addresses);
  for (const auto& input : table.get_optional_tables("msc", kMaxEntryCount))
    config.msc_inputs.push_back(read_msc_input(input, cluster, config.msc_inputs));
  for (const auto& input : table.get_optional_tables("timecode", kMaxEntryCount)) {
    auto reader = read_timecode_reader(input, cluster);
    reader.rank =
        std::ranges::count(config.timecode_readers, reader.source, &TimecodeReaderConfig::source);
    config.timecode_readers.push_back(std::move(reader));
  }
  config.dmx_universes = read_dmx_config(table);
  return config;
}

}  // namespace cuelock
