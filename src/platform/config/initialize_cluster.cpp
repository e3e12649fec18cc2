#include "config/initialize_cluster.h"

#include <algorithm>
#include <random>
#include <set>

#include "config/directory_listing.h"
#include "config/manifest_file.h"
#include "config/secrets.h"
#include "media/sample_media.h"
#include "showfile/show_file.h"
#include "showfile/show_names.h"
#include "storage/log_format.h"
#include "system/address.h"
#include "system/files.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kClusterIdBytes = 8;
constexpr std::size_t kMaxRackCount = 64;

template <std::integral Integer>
Result<> check_range(std::string_view option, Integer value, std::type_identity_t<Integer> minimum,
                     std::type_identity_t<Integer> maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error("{} is {}; it must be from {} to {}", option, value, minimum, maximum);
}

Result<> validate_surface_names(const std::vector<std::string>& names) {
  constexpr std::size_t kMaxSurfaceNameBytes = 64;
  const auto is_permitted = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '-' || byte == '_';
  };
  std::set<std::string_view> used_names{kAllSurfacesName};
  for (const std::string& name : names) {
    if (name.empty() || name.size() > kMaxSurfaceNameBytes || name.starts_with('-') ||
        !std::ranges::all_of(name, is_permitted)) {
      return make_error(
          "--surfaces has {:?}; a name must have 1 to {} ASCII letters, digits, '-' or '_', and "
          "not start with '-'",
          name, kMaxSurfaceNameBytes);
    }
    if (!used_names.insert(name).second) {
      return make_error("--surfaces has {:?}, which is a duplicate or reserved", name);
    }
  }
  return {};
}

Result<> validate_options(const InitOptions& options) {
  if (!is_valid_voter_count(options.voter_count)) {
    return make_error("--voters is {}; it must be 1, 3 or 5", options.voter_count);
  }
  if (auto result = check_range("--surfaces", options.surface_count, 1, kMaxSurfaceCount); !result)
    return result;
  if (!is_valid_sink_count(options.get_sink_count())) {
    return make_error("--sinks is {}; it must be 1, or an even number up to {}",
                      options.get_sink_count(), kMaxSinkCount);
  }
  if (options.get_sink_count() / 2 > options.surface_count) {
    return make_error("--sinks is {} and --surfaces is {}; each pair of sinks needs a surface",
                      options.get_sink_count(), options.surface_count);
  }
  for (const Result<>& result :
       {validate_surface_names(options.surface_names),
        check_range("--racks", options.rack_count, options.get_sink_count() > 1 ? 2 : 1,
                    kMaxRackCount),
        check_range("--spares", options.spare_count, 0, kMaxSpareCount),
        check_range("--networks", options.network_count, 1, kMaxNetworkCount),
        check_range("--assets", options.asset_count, 1, kMaxAssetCount),
        check_range("--media-bytes", options.media_bytes, 0, kMaxMediaBytes),
        check_range("--lead-frames", options.lead_frames.value_or(kMinLeadFrames), kMinLeadFrames,
                    kMaxLeadFrames),
        check_range("--render-window-us", options.render_window_us, 0,
                    get_max_decode_us(options.frame_rate)),
        check_range("--decode-us", options.decode_us, 0, get_max_decode_us(options.frame_rate))}) {
    if (!result) return result;
  }
  return {};
}

/// Gives the nodes consecutive addresses in a random /21 network inside 127.0.0.0/8, so that
/// several clusters can use the same ports. It avoids 127.0.0.0/16, where system services listen.
/// A second address differs only in the lowest bit of its second octet.
void assign_loopback_hosts(ClusterConfig& config, std::size_t network_count) {
  constexpr std::size_t kHostsPerSubnet = 250;
  constexpr std::size_t kSubnetsPerCluster = 8;
  std::random_device random;
  const std::size_t second_octet = 2 + (2 * (random() % 126));
  const std::size_t first_subnet = random() % (256 / kSubnetsPerCluster) * kSubnetsPerCluster;
  for (auto* nodes : {&config.nodes, &config.spares}) {
    for (NodeConfig& node : *nodes) {
      const auto index = config.get_endpoint_index(node.id);
      const auto format_host = [&](std::size_t network) {
        return fmt::format("127.{}.{}.{}", second_octet + network,
                           first_subnet + (index / kHostsPerSubnet), 1 + (index % kHostsPerSubnet));
      };
      node.host = format_host(0);
      if (network_count > 1) node.second_host = format_host(1);
    }
  }
}

/// Partners get adjacent racks. The voters fill the racks from the last one, so the rack of the
/// first sink, which is the usual arbiter, has the fewest.
std::size_t select_rack(const Rig& rig, NodeId node, std::size_t rack_count) {
  if (rig.is_voter(node)) return rack_count - 1 - (node.value % rack_count);
  if (rig.is_sink(node)) return rig.get_sink_index(node) % rack_count;
  return (rig.get_surface(node).value + rig.get_slot(node)) % rack_count;
}

/// The directories of its nodes are relative paths.
ClusterConfig make_local_config(const InitOptions& options) {
  ClusterConfig config{.cluster_id = generate_cluster_id(),
                       .decode_us = options.decode_us,
                       .split_player_cores = true};
  Rig& rig = config.rig;
  rig.voter_count = options.voter_count;
  rig.sink_count = options.get_sink_count();
  rig.frame_rate = options.frame_rate;
  rig.render_window = 1us * options.render_window_us;
  rig.lead_frames = options.lead_frames.value_or(get_default_lead_frames(options.frame_rate));
  for (std::size_t index = 0; index < options.surface_count; ++index) {
    rig.surfaces.push_back({options.surface_names.empty() ? fmt::format("surface-{}", index)
                                                          : options.surface_names.at(index)});
    rig.surfaces.back().pair = get_default_pair(index, options.surface_count, rig.get_pair_count());
  }
  for (const NodeId node : rig.list_nodes()) {
    config.nodes.push_back(make_default_node(rig, node));
    config.nodes.back().rack = fmt::format("rack-{}", select_rack(rig, node, options.rack_count));
  }
  for (std::size_t index = 0; index < options.spare_count; ++index) {
    config.spares.push_back(make_default_spare(config, fmt::format("spare-{}", index)));
  }
  assign_loopback_hosts(config, options.network_count);
  return config;
}

ClusterConfig make_config(const fs::path& directory, const InitOptions& options) {
  ClusterConfig config = options.layout ? *options.layout : make_local_config(options);
  config.directory = directory;
  const std::uint64_t divisor = options.asset_count * kMediaFrameBytes;
  const auto frame_count = static_cast<std::int64_t>((options.media_bytes + divisor - 1) / divisor);
  for (std::size_t index = 0; index < options.asset_count; ++index) {
    config.rig.assets.push_back(
        {fmt::format("asset-{}", index), std::max(frame_count, kMinSampleFrameCount)});
  }
  return config;
}

/// Writes the media once, and gives the other players hard links to it.
void write_media(const ClusterConfig& config, const InitOptions& options) {
  auto players = config.rig.list_nodes(Role::kPlayer);
  for (const NodeConfig& spare : config.spares) players.push_back(spare.id);
  const fs::path source = config.directory / config.get_node(players.front()).media_directory;
  write_manifest_file(config.directory, write_sample_media(config.rig.assets, config.rig.frame_rate,
                                                           config.get_chunk_table_path(), source,
                                                           options.is_interrupted));
  for (const NodeId player : std::span(players).subspan(1)) {
    const fs::path target = config.directory / config.get_node(player).media_directory;
    fs::create_directories(target);
    for (const Asset& asset : config.rig.assets) {
      fs::create_hard_link(get_asset_path(source, asset), get_asset_path(target, asset));
    }
  }
}

void write_data_directories(const ClusterConfig& config, const Show& show) {
  for (const NodeConfig& node : config.nodes) {
    const fs::path data_directory = config.directory / node.data_directory;
    fs::create_directories(data_directory);
    if (node.role != Role::kVoter) continue;
    fs::create_directory(data_directory / kLogDirectoryName);
    write_file(get_segment_path(data_directory, 0), make_initial_log_file(show));
    sync_parent_directory(data_directory / kLogDirectoryName);
    sync_parent_directory(data_directory);
  }
}

/// Unless it is dismissed, returns a directory that was missing or empty to that state.
class RollbackGuard {
 public:
  explicit RollbackGuard(const fs::path& directory) : directory_(directory) {
    for (fs::path path = directory; !fs::exists(fs::symlink_status(path));
         path = path.parent_path()) {
      missing_directories_.push_back(path);
    }
  }
  RollbackGuard(const RollbackGuard&) = delete;
  RollbackGuard& operator=(const RollbackGuard&) = delete;
  ~RollbackGuard() {
    if (dismissed_) return;
    std::error_code ignored;
    for (const fs::path& path : list_readable_entries(directory_)) fs::remove_all(path, ignored);
    for (const fs::path& path : missing_directories_) fs::remove(path, ignored);
  }

  void dismiss() { dismissed_ = true; }

 private:
  fs::path directory_;
  std::vector<fs::path> missing_directories_;
  bool dismissed_ = false;
};

Result<> create_cluster(const fs::path& directory, const InitOptions& options) {
  if (fs::exists(directory) && !(fs::is_directory(directory) && fs::is_empty(directory))) {
    return make_error("{} exists and is not an empty directory", directory.string());
  }
  RollbackGuard rollback(directory);
  fs::create_directories(directory);
  // Of two concurrent calls only one creates this, and the other must not remove its files.
  if (!fs::create_directory(directory / "data")) {
    rollback.dismiss();
    return make_error("another process is initializing {}", directory.string());
  }
  const ClusterConfig config = make_config(directory, options);
  const std::uint64_t media_bytes =
      options.asset_count * config.rig.assets[0].frame_count * kMediaFrameBytes;
  const fs::path& media_parent =
      options.media_link_target.empty() ? directory : options.media_link_target;
  if (const auto available = fs::space(media_parent).available; media_bytes > available) {
    return make_error("the sample media needs {} bytes, but {} has {} free", media_bytes,
                      media_parent.string(), available);
  }
  if (media_parent != directory) fs::create_directory_symlink(media_parent, directory / "media");
  write_media(config, options);
  Show show = make_sample_show(config.rig);
  show.surface_groups = options.surface_groups;
  write_file(directory / kShowFileName, format_show(show, config.rig));
  write_data_directories(config, show);
  generate_secrets(directory);
  // Last, so that no command accepts the directory of an interrupted call.
  write_cluster_file(config);
  rollback.dismiss();
  return {};
}

}  // namespace

std::string generate_cluster_id() {
  return generate_random_hex(kClusterIdBytes);
}

Result<ClusterConfig> initialize_cluster(const fs::path& directory, const InitOptions& options) {
  if (const auto result = validate_options(options); !result) return tl::unexpected(result.error());
  try {
    // Without ".." components, the path names the same directory before and after its creation.
    const fs::path canonical = fs::weakly_canonical(fs::absolute(directory));
    return create_cluster(canonical, options).and_then([&] {
      return load_cluster_config(canonical);
    });
  } catch (const std::system_error& error) {
    return make_error("cannot create a cluster in \"{}\": {}", directory.string(),
                      error.code().message());
  }
}

}  // namespace cuelock
