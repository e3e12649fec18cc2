#include "config/cluster_file.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <set>

#include "parsing/table_reader.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::int64_t kMaxFrameLogBudgetMegabytes = 10'000'000;
/// Indexed by DirectoryProfile.
constexpr std::array<std::string_view, 4> kProfileNames{"complete", "player", "operator",
                                                        "archive"};

/// Indexed by SurfaceState.
constexpr std::array<std::string_view, 3> kSurfaceStateNames{"present", "removed", "pending"};

constexpr std::string_view kSettingsTemplate =
    R"(# Every machine needs the same copy of this file. Stop all nodes before you change it.
version = {}
cluster_id = "{}"

# Frames per second: an integer, or a fraction such as "60000/1001".
frame_rate = "{}"
# A cue that arrives during frame n runs at frame n + lead_frames.
lead_frames = {}
# How long before its presentation a frame is rendered, in microseconds. 0 is a whole tick.
render_window_us = {}
# The CPU time that each player spends on decoding one frame, in microseconds.
decode_us = {}
# Runs the two players of a surface on different halves of the cores, and all players in turn.
# Set it to false when they are on different machines.
split_player_cores = {}
# The rates of media verification and repair, shared by the players of a machine. 0 is unthrottled.
verify_mb_per_second = {}
repair_mb_per_second = {}
)";

/// Rejects a socket address or a data directory that is used twice.
class ResourceRegistry {
 public:
  void register_resource(const std::string& resource, const NodeConfig& node,
                         const TableReader& table, std::string_view key) {
    const auto [entry, inserted] = owners_.emplace(resource, node.name);
    if (inserted) return;
    table.reject_key(key, fmt::format("is a duplicate: {} uses {}", entry->second, resource));
  }
  /// An address is on one network. `key` must be a string literal.
  void register_network(const std::string& host, const TableReader& table, std::string_view key) {
    const auto other_key = network_keys_.emplace(host, key).first->second;
    if (other_key == key) return;
    table.reject_key(key, fmt::format("is {:?}, which is also a {}", host, other_key));
  }

 private:
  std::map<std::string, std::string> owners_;
  std::map<std::string, std::string_view> network_keys_;
};

bool is_valid_host(const std::string& host) {
  // The resolver would accept "10.1" and read "010.0.0.1" as octal.
  if (host.find_first_not_of("0123456789.") == std::string::npos) {
    in_addr address{};
    return ::inet_pton(AF_INET, host.c_str(), &address) == 1 && address.s_addr != INADDR_ANY;
  }
  return std::ranges::all_of(host, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  });
}

/// Converts megabytes per second to bytes per second.
std::optional<std::int64_t> read_rate(const TableReader& table, std::string_view key) {
  constexpr std::int64_t kMaxRate = 100'000;
  if (!table.contains(key)) return std::nullopt;
  return table.get_integer(key, {0, kMaxRate}) * kMegabyte;
}

std::vector<std::string_view> list_node_keys(Role role) {
  if (role == Role::kPlayer) {
    return {"host",           "second_host",     "rack",         "cluster_port",
            "data_directory", "media_directory", "verify_media", "verify_mb_per_second"};
  }
  if (role == Role::kSink)
    return {"host", "second_host", "rack", "cluster_port", "http_port", "data_directory"};
  return {"host", "second_host", "rack", "cluster_port", "http_port", "osc_port", "data_directory"};
}

/// Overrides the defaults in `node`.
NodeConfig read_node(const TableReader& table, const ClusterConfig& config, NodeConfig node,
                     ResourceRegistry& registry) {
  node.uses_tls = config.tls.has_value();
  node.host = table.get_string("host");
  check_host_address(table, "host", node.host);
  registry.register_network(node.host, table, "host");
  if (table.contains("second_host")) {
    node.second_host = table.get_string("second_host");
    check_host_address(table, "second_host", node.second_host);
    registry.register_network(node.second_host, table, "second_host");
  }
  if (table.contains("rack")) node.rack = table.get_text("rack");

  const auto register_port = [&](int port, std::string_view key) {
    for (const std::string& host : node.list_hosts())
      registry.register_resource(fmt::format("{}:{}", host, port), node, table, key);
  };
  const auto read_port = [&](std::string_view key, std::uint16_t& port) {
    if (port == 0) return;
    port = table.get_integer(key, {1, UINT16_MAX - kDeferredPortOffset}, port);
    register_port(port, key);
  };
  read_port("cluster_port", node.cluster_port);
  register_port(node.cluster_port + kDeferredPortOffset, "cluster_port");
  read_port("http_port", node.http_port);
  read_port("osc_port", node.osc_port);

  const auto read_directory = [&](std::string_view key, std::filesystem::path& path) {
    if (path.empty()) return;
    path = config.directory / table.get_string(key, path);
    if (!path.has_filename()) path = path.parent_path();
  };
  read_directory("data_directory", node.data_directory);
  read_directory("media_directory", node.media_directory);
  node.verify_media = table.get_boolean("verify_media", true);
  node.verify_rate = read_rate(table, "verify_mb_per_second");

  // Machines may each use the same path, but all loopback addresses are one machine.
  const std::string machine = node.host.starts_with("127.") ? "localhost" : node.host;
  registry.register_resource(
      fmt::format("{} on {}", node.data_directory.lexically_normal().string(), machine), node,
      table, "data_directory");
  if (node.role != Role::kPlayer) node.marker_path = config.get_marker_path(node.name);
  return node;
}

void read_spares(const TableReader& spares, ClusterConfig& config, ResourceRegistry& registry) {
  for (const std::string& name : spares.list_names(kMaxSpareCount)) {
    if (config.find_node(name)) spares.reject_key(name, "has the name of a node");
    const TableReader table = spares.get_table(name);
    table.reject_unknown_keys({"host", "second_host", "rack", "cluster_port", "http_port",
                               "osc_port", "data_directory", "media_directory"});
    config.spares.push_back(read_node(table, config, make_default_spare(config, name), registry));
  }
}

/// Numbers the racks in the order of their first node.
std::vector<std::size_t> number_racks(const ClusterConfig& config) {
  std::map<std::string, std::size_t> numbers;
  std::vector<std::size_t> racks;
  for (const NodeId node : config.rig.list_nodes())
    racks.push_back(numbers.emplace(config.get_node(node).rack, numbers.size()).first->second);
  if (numbers.size() == 1 && numbers.contains("")) return {};
  return racks;
}

void read_surface_pairs(const TableReader& root, Rig& rig) {
  const auto tables = root.get_tables("surfaces", kMaxSurfaceCount);
  const auto pair_count = rig.get_pair_count();
  for (std::size_t index = 0; index < tables.size(); ++index) {
    rig.surfaces[index].pair = tables[index].get_integer(
        "pair", {0, static_cast<std::int64_t>(pair_count) - 1},
        static_cast<std::int64_t>(get_default_pair(index, tables.size(), pair_count)));
  }
  for (std::size_t pair = 0; rig.revision == 0 && pair < pair_count; ++pair) {
    if (std::ranges::count(rig.surfaces, pair, &Surface::pair) == 0)
      root.reject_key("surfaces", fmt::format("has no surface for sink pair {}", pair));
  }
}

void read_nodes(const TableReader& root, ClusterConfig& config) {
  const TableReader nodes = root.get_table("nodes");
  Rig& rig = config.rig;
  const auto is_listed = [&](NodeId node) { return nodes.contains(rig.get_node_name(node)); };
  rig.voter_count = kMaxVoterCount;
  rig.voter_count = std::ranges::count_if(rig.list_nodes(Role::kVoter), is_listed);
  if (!is_valid_voter_count(rig.voter_count)) {
    root.reject_key("nodes", fmt::format("has {} voters; it must have 1, 3 or 5, from voter-0 up",
                                         rig.voter_count));
  }

  rig.sink_count = kMaxSinkCount;
  rig.sink_count = std::max<std::size_t>(1, std::ranges::count_if(rig.list_sinks(), is_listed));
  if (!is_valid_sink_count(rig.sink_count)) {
    root.reject_key("nodes", fmt::format("has {} sinks; it must have 1 or an even number, named "
                                         "sink, sink-1 and up",
                                         rig.sink_count));
  }

  std::set<std::string> names;
  for (const NodeId node : rig.list_nodes()) {
    names.insert(rig.get_node_name(node));
  }
  for (const std::string& name : nodes.list_keys()) {
    if (names.contains(name)) continue;
    nodes.reject_key(name,
                     fmt::format("is not a node of this rig; expected voter-0 to voter-{}, "
                                 "sink, sink-1 and up, or a surface name followed by -a or -b",
                                 rig.voter_count - 1));
  }
  ResourceRegistry registry;
  for (const NodeId node : rig.list_nodes()) {
    const NodeConfig defaults = make_default_node(rig, node);
    const TableReader table = nodes.get_table(defaults.name);
    table.reject_unknown_keys(list_node_keys(defaults.role));
    config.nodes.push_back(read_node(table, config, defaults, registry));
  }
  rig.racks = number_racks(config);
  if (root.contains("spares")) read_spares(root.get_table("spares"), config, registry);
}

SurfaceState read_surface_state(const TableReader& table) {
  const auto* const match = std::ranges::find(
      kSurfaceStateNames, table.get_string("state", std::string(kSurfaceStateNames[0])));
  if (match == kSurfaceStateNames.end())
    table.reject_key("state",
                     fmt::format("must be one of {}", fmt::join(kSurfaceStateNames, ", ")));
  return static_cast<SurfaceState>(match - kSurfaceStateNames.begin());
}

std::vector<Surface> read_surfaces(const TableReader& root) {
  std::vector<Surface> surfaces;
  std::set<std::string> names;
  for (const TableReader& table : root.get_tables("surfaces", kMaxSurfaceCount)) {
    table.reject_unknown_keys(
        {"name", "optional", "output_delay_frames", "pair", "state", "added", "former_names"});
    surfaces.push_back({table.get_name("name"), table.get_boolean("optional", false),
                        table.get_integer("output_delay_frames", {0, kMaxOutputDelayFrames}, 0)});
    Surface& surface = surfaces.back();
    surface.state = read_surface_state(table);
    surface.is_added = table.get_boolean("added", false);
    if (table.contains("former_names")) surface.former_names = table.get_strings("former_names");
    for (const std::string& name : surface.list_names()) {
      if (!names.insert(name).second) table.reject_key("name", "is a duplicate");
    }
  }
  return surfaces;
}

DirectoryProfile read_profile(const TableReader& root) {
  const auto* const match =
      std::ranges::find(kProfileNames, root.get_string("profile", std::string(kProfileNames[0])));
  if (match == kProfileNames.end()) {
    root.reject_key("profile", fmt::format("must be one of {}", fmt::join(kProfileNames, ", ")));
  }
  return static_cast<DirectoryProfile>(match - kProfileNames.begin());
}

void read_settings(const TableReader& root, ClusterConfig& config) {
  config.profile = read_profile(root);
  config.frame_log_budget_bytes =
      kMegabyte * root.get_integer("frame_log_budget_mb", {1, kMaxFrameLogBudgetMegabytes},
                                   kDefaultFrameLogBudgetBytes / kMegabyte);
  config.cluster_id = root.get_name("cluster_id");
  config.rig.revision = root.get_integer("rig_revision", {0, INT32_MAX}, 0);
  config.rig.frame_rate = root.parse_text("frame_rate", parse_frame_rate);
  config.rig.lead_frames = root.get_integer("lead_frames", {kMinLeadFrames, kMaxLeadFrames},
                                            get_default_lead_frames(config.rig.frame_rate));
  config.rig.render_window =
      1us * root.get_integer("render_window_us", {0, get_max_decode_us(config.rig.frame_rate)}, 0);
  config.decode_us = root.get_integer("decode_us", {0, get_max_decode_us(config.rig.frame_rate)},
                                      kDefaultDecodeUs);
  config.split_player_cores = root.get_boolean("split_player_cores", false);
  config.verify_rate = read_rate(root, "verify_mb_per_second").value_or(config.verify_rate);
  config.repair_rate = read_rate(root, "repair_mb_per_second").value_or(config.repair_rate);
}

std::string format_node(std::string_view table_name, const NodeConfig& node) {
  std::string text = fmt::format("\n[{}.{}]\nhost = {:?}\ncluster_port = {}\n", table_name,
                                 node.name, node.host, node.cluster_port);
  if (!node.second_host.empty()) text += fmt::format("second_host = {:?}\n", node.second_host);
  if (!node.rack.empty()) text += fmt::format("rack = {:?}\n", node.rack);
  if (node.http_port != 0) text += fmt::format("http_port = {}\n", node.http_port);
  if (node.osc_port != 0) text += fmt::format("osc_port = {}\n", node.osc_port);
  text += fmt::format("data_directory = {:?}\n", node.data_directory.string());
  if (!node.media_directory.empty()) {
    text += fmt::format("media_directory = {:?}\n", node.media_directory.string());
  }
  if (!node.verify_media) text += "verify_media = false\n";
  return text;
}

}  // namespace

void check_host_address(const TableReader& table, std::string_view key, const std::string& host) {
  if (is_valid_host(host)) return;
  table.reject_key(
      key, fmt::format("is {:?}; it must be the IPv4 address or the name of one machine", host));
}

bool is_valid_voter_count(std::size_t voter_count) {
  return voter_count % 2 == 1 && voter_count <= kMaxVoterCount;
}

bool is_valid_sink_count(std::size_t sink_count) {
  return sink_count == 1 || (sink_count > 0 && sink_count % 2 == 0 && sink_count <= kMaxSinkCount);
}

std::size_t get_default_pair(std::size_t index, std::size_t surface_count, std::size_t pair_count) {
  return index * pair_count / surface_count;
}

std::int64_t get_default_lead_frames(FrameRate frame_rate) {
  return std::max<std::int64_t>(3, frame_rate.count_frames(50ms));
}

std::int64_t get_max_decode_us(FrameRate frame_rate) {
  return frame_rate.get_period() / 1us;
}

NodeConfig make_default_node(const Rig& rig, NodeId node) {
  NodeConfig config{.id = node,
                    .name = rig.get_node_name(node),
                    .role = rig.get_role(node),
                    .cluster_port = kDefaultClusterPort};
  const std::string original_name = rig.get_original_node_name(node);
  config.data_directory = "data/" + original_name;
  if (config.role == Role::kPlayer) config.media_directory = "media/" + original_name;
  if (config.role != Role::kPlayer) config.http_port = kDefaultHttpPort;
  if (config.role == Role::kVoter) config.osc_port = kDefaultOscPort;
  return config;
}

NodeConfig make_default_spare(const ClusterConfig& config, const std::string& name) {
  return {.id = kFirstSpareId + config.spares.size(),
          .name = name,
          .role = Role::kPlayer,
          .cluster_port = kDefaultClusterPort,
          .http_port = kDefaultHttpPort,
          .osc_port = kDefaultOscPort,
          .data_directory = "data/" + name,
          .media_directory = "media/" + name};
}

std::string_view get_profile_name(DirectoryProfile profile) {
  return kProfileNames.at(static_cast<std::size_t>(profile));
}

void read_cluster_table(const TableReader& root, ClusterConfig& config) {
  root.reject_unknown_keys(
      {"version", "cluster_id", "frame_rate", "lead_frames", "render_window_us", "decode_us",
       "split_player_cores", "verify_mb_per_second", "repair_mb_per_second", "frame_log_budget_mb",
       "profile", "rig_revision", "surfaces", "nodes", "spares", "control", "tls"});
  read_settings(root, config);
  if (root.contains("tls")) config.tls = read_tls_files(root.get_table("tls"), config.directory);
  config.rig.surfaces = read_surfaces(root);
  read_nodes(root, config);
  read_surface_pairs(root, config.rig);
  config.control = read_control_config(root, config);
}

Result<ClusterConfig> read_cluster_file(const std::filesystem::path& directory) {
  ClusterConfig config{.directory = directory};
  const auto read_root = [&](const TableReader& root) { read_cluster_table(root, config); };
  return read_toml_file(directory / kClusterFileName, kClusterFileVersion, read_root).map([&] {
    return std::move(config);
  });
}

Result<ClusterConfig> parse_cluster_text(const std::filesystem::path& directory,
                                         std::string_view text) {
  ClusterConfig config{.directory = directory};
  const auto read_root = [&](const TableReader& root) { read_cluster_table(root, config); };
  return read_toml_text(text, kClusterFileName, kClusterFileVersion, read_root).map([&] {
    return std::move(config);
  });
}

std::string format_surface_tables(const Rig& rig) {
  std::string text;
  for (const Surface& surface : rig.surfaces) {
    text += fmt::format("\n[[surfaces]]\nname = {:?}\noptional = {}\noutput_delay_frames = {}\n",
                        surface.name, surface.optional, surface.output_delay_frames);
    if (rig.has_sink_pairs()) text += fmt::format("pair = {}\n", surface.pair);
    if (surface.state != SurfaceState::kPresent) {
      text += fmt::format("state = {:?}\n",
                          kSurfaceStateNames.at(static_cast<std::size_t>(surface.state)));
    }
    if (surface.is_added) text += "added = true\n";
    if (!surface.former_names.empty())
      text += fmt::format("former_names = [{:?}]\n", fmt::join(surface.former_names, ", "));
  }
  return text;
}

void write_cluster_file(const ClusterConfig& config) {
  std::string text =
      fmt::format(kSettingsTemplate, kClusterFileVersion, config.cluster_id,
                  format_frame_rate(config.rig.frame_rate), config.rig.lead_frames,
                  config.rig.render_window / 1us, config.decode_us, config.split_player_cores,
                  config.verify_rate / kMegabyte, config.repair_rate / kMegabyte);
  if (config.profile != DirectoryProfile::kComplete) {
    text += fmt::format("profile = {:?}\n", get_profile_name(config.profile));
  }
  if (config.rig.revision > 0) text += fmt::format("rig_revision = {}\n", config.rig.revision);
  text +=
      "\n# The cue log refers to surfaces by their order here. An optional surface leaves\n"
      "# service by itself while it is dark; any other blocks the cues that address it.";
  text += format_surface_tables(config.rig);
  text += "\n# A host is an IPv4 address or a name. Directories are relative to this file.";
  for (const NodeConfig& node : config.nodes) text += format_node("nodes", node);
  for (const NodeConfig& spare : config.spares) text += format_node("spares", spare);
  write_file(config.directory / kClusterFileName, text);
}

}  // namespace cuelock
