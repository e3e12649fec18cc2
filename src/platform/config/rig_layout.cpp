#include "config/rig_layout.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <sstream>

#include "base/hash.h"
#include "config/cluster_file.h"
#include "config/endpoints.h"
#include "parsing/table_reader.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr auto kAddressKeys = std::to_array<std::string_view>(
    {"host", "second_host", "rack", "cluster_port", "http_port", "osc_port"});

std::string format_address_keys(const NodeConfig& endpoint) {
  auto text = fmt::format("host = {:?}\ncluster_port = {}\n", endpoint.host, endpoint.cluster_port);
  if (!endpoint.second_host.empty())
    text += fmt::format("second_host = {:?}\n", endpoint.second_host);
  if (!endpoint.rack.empty()) text += fmt::format("rack = {:?}\n", endpoint.rack);
  if (endpoint.http_port != 0) text += fmt::format("http_port = {}\n", endpoint.http_port);
  if (endpoint.osc_port != 0) text += fmt::format("osc_port = {}\n", endpoint.osc_port);
  return text;
}

/// Maps each former name of a player to its name in `layout`.
std::map<std::string, std::string> map_former_names(const TableReader& layout) {
  std::map<std::string, std::string> current_names;
  for (const TableReader& table : layout.get_tables("surfaces", kMaxSurfaceCount)) {
    if (!table.contains("former_names")) continue;
    const Rig rig{.surfaces = {{.name = table.get_name("name"),
                                .former_names = table.get_strings("former_names")}}};
    for (const NodeId player : rig.list_nodes(Role::kPlayer)) {
      for (const std::string& name : rig.list_node_names(player))
        current_names[name] = rig.get_node_name(player);
    }
  }
  return current_names;
}

/// The tables under `key` in `layout`, with the host's own keys of each from `cluster`.
toml::table merge_endpoints(const TableReader& cluster, const TableReader& layout,
                            std::string_view key) {
  const auto current_names = map_former_names(layout);
  toml::table merged = layout.get_table(key).get_toml_table();
  const TableReader installed = cluster.get_table(key);
  for (const std::string& name : installed.list_keys()) {
    const auto renamed = current_names.find(name);
    auto* const table =
        merged.get_as<toml::table>(renamed == current_names.end() ? name : renamed->second);
    if (table == nullptr) installed.reject_key(name, "is not in the layout of the cluster");
    const TableReader installed_table = installed.get_table(name);
    for (const auto& [own_key, value] : installed_table.get_toml_table()) {
      if (std::ranges::count(kAddressKeys, own_key.str()) == 0) table->insert(own_key, value);
    }
  }
  return merged;
}

toml::table merge_root(const TableReader& cluster, const TableReader& layout) {
  toml::table merged = cluster.get_toml_table();
  for (const auto& [key, value] : layout.get_toml_table()) merged.insert_or_assign(key, value);
  if (cluster.contains("spares"))
    merged.insert_or_assign("spares", merge_endpoints(cluster, layout, "spares"));
  toml::table nodes = merge_endpoints(cluster, layout, "nodes");
  if (cluster.get_string("profile", "none") == get_profile_name(DirectoryProfile::kOperator)) {
    for (auto&& [name, node] : nodes) {
      if (!node.as_table()->contains("http_port"))
        node.as_table()->insert("media_directory", kOperatorMediaDirectoryName);
    }
  }
  merged.insert_or_assign("nodes", std::move(nodes));
  return merged;
}

}  // namespace

std::string format_layout(const ClusterConfig& config) {
  auto text = fmt::format("version = {}\ncluster_id = {:?}\nrig_revision = {}\n{}\n[spares]\n",
                          kClusterFileVersion, config.cluster_id, config.rig.revision,
                          format_surface_tables(config.rig));
  for (const NodeConfig& endpoint : list_endpoints(config)) {
    text += fmt::format("[{}.{:?}]\n{}", is_spare(endpoint.id) ? "spares" : "nodes", endpoint.name,
                        format_address_keys(endpoint));
  }
  return text;
}

Result<std::string> merge_layout(std::string_view cluster_text, std::string_view layout) {
  std::ostringstream text;
  Result<> result;
  const auto read_layout = [&](const TableReader& layout_root) {
    result = read_toml_text(
        cluster_text, kClusterFileName, kClusterFileVersion, [&](const TableReader& cluster_root) {
          text << "# Written by `cuelock rig apply`. Change surfaces and addresses in a rig file.\n"
               << toml::toml_formatter(merge_root(cluster_root, layout_root),
                                       toml::format_flags::none)
               << '\n';
        });
  };
  return read_toml_text(layout, "the layout", kClusterFileVersion, read_layout)
      .and_then([&] { return result; })
      .map([&] { return text.str(); });
}

Result<ClusterConfig> preview_layout(const ClusterConfig& config, std::string_view layout) {
  const auto parsed =
      read_file(config.directory / kClusterFileName)
          .and_then([&](const std::string& text) { return merge_layout(text, layout); })
          .and_then(std::bind_front(parse_cluster_text, config.directory));
  if (!parsed) return parsed;
  ClusterConfig changed = config;
  changed.rig = parsed->rig;
  changed.rig.assets = config.rig.assets;
  changed.rig.media_version = config.rig.media_version;
  changed.nodes = parsed->nodes;
  changed.spares = parsed->spares;
  changed.replaced_nodes.clear();
  apply_host_table(changed, config.hosts);
  return changed;
}

Result<> install_layout(const std::filesystem::path& directory, std::string_view layout) try {
  // The processes of a host share the directory.
  const FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  check_system_call(::flock(lock.get(), LOCK_EX), "flock");
  const auto path = directory / kClusterFileName;
  const auto text = read_file(path);
  const auto installed = text.and_then(std::bind_front(parse_cluster_text, directory));
  if (!installed) return tl::unexpected(installed.error());
  if (format_layout(*installed) == layout) return {};
  const auto merged_text = merge_layout(*text, layout);
  const auto merged = merged_text.and_then(std::bind_front(parse_cluster_text, directory));
  if (!merged) return tl::unexpected(merged.error());
  if (merged->cluster_id != installed->cluster_id)
    return make_error("{} belongs to another cluster", path.string());
  if (merged->rig.revision <= installed->rig.revision) {
    return make_error("{} has another layout with rig_revision {}; expected less than {}",
                      path.string(), installed->rig.revision, merged->rig.revision);
  }
  write_file(path, *merged_text, static_cast<mode_t>(status(path).permissions()));
  return {};
} catch (const std::system_error& error) {
  return make_error("{}", error.what());
}

std::uint64_t hash_node_table(const ClusterConfig& config) {
  std::string text;
  for (const Surface& surface : config.rig.surfaces)
    text += fmt::format("{} {} {}\n", surface.optional, surface.output_delay_frames, surface.pair);
  for (const NodeConfig& endpoint : list_endpoints(config)) text += format_address_keys(endpoint);
  return hash_bytes(text);
}

std::uint64_t hash_surface_view(const ClusterConfig& config, NodeId endpoint) {
  if (config.rig.is_player(endpoint)) return config.rig.is_absent(endpoint) ? 1 : 0;
  Rig rig = config.rig;
  // A sink takes no request that addresses a surface.
  for (Surface& surface : rig.surfaces) {
    if (rig.is_sink(endpoint) && surface.state == SurfaceState::kPending)
      surface.state = SurfaceState::kPresent;
  }
  return hash_bytes(format_surface_tables(rig));
}

}  // namespace cuelock
