#include "deploy/collect_logs.h"

#include "api/json_reader.h"
#include "client/cluster_client.h"
#include "config/cluster_file.h"
#include "config/collection_file.h"
#include "config/endpoints.h"
#include "config/media_versions.h"
#include "deploy/output_directory.h"
#include "maintenance/maintenance_client.h"
#include "runtime/frame_log_directory.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// Its data directories are relative.
ClusterConfig make_archive_config(const ClusterConfig& config, const fs::path& directory) {
  ClusterConfig archive{.directory = directory,
                        .cluster_id = config.cluster_id,
                        .rig = config.rig,
                        .profile = DirectoryProfile::kArchive,
                        .decode_us = config.decode_us};
  for (const NodeConfig& node : config.nodes) {
    archive.nodes.emplace_back(get_endpoint(config, node.id)).data_directory =
        make_default_node(config.rig, node.id).data_directory;
  }
  return archive;
}

/// Repeats an interrupted transfer once. A failure leaves no `data_directory`.
Result<std::uint64_t> collect_node_logs(const ClusterConfig& config, NodeId node,
                                        const fs::path& data_directory,
                                        std::optional<ShowFrame> first_tick) {
  const auto client = MaintenanceClient::create_for_node(config, node);
  auto byte_count = client.collect_logs(data_directory, first_tick);
  if (!byte_count && fs::remove_all(data_directory) > 0)
    byte_count = client.collect_logs(data_directory, first_tick);
  if (!byte_count) fs::remove_all(data_directory);
  return byte_count;
}

/// The host table names only the current host, so it asks every host that may have been an earlier
/// one.
void collect_former_hosts(const ClusterConfig& config, NodeId sink, const fs::path& directory,
                          const fs::path& data_directory, std::vector<CollectedNode>& collected) {
  std::vector<NodeId> endpoints{sink};
  for (const NodeConfig& spare : config.spares) endpoints.push_back(spare.id);
  for (std::int64_t generation = 0; generation < config.hosts.get_assignment(sink).generation;
       ++generation) {
    const fs::path path = get_former_host_directory(data_directory, generation);
    CollectedNode& former = collected.emplace_back(CollectedNode{
        config.get_node(sink).name,
        make_error("the frame logs for {}", (path / kFramesDirectoryName).string()), true});
    for (const NodeId endpoint : std::vector(endpoints)) {
      const auto byte_count = MaintenanceClient(config, endpoint)
                                  .collect_frame_logs({sink, generation}, directory / path);
      if (!byte_count) {
        std::erase(endpoints, endpoint);
        fs::remove_all(directory / path);
      } else if (*byte_count > 0) {
        former.name +=
            " on " + (endpoint == sink ? "its own host" : config.get_node(endpoint).name);
        former.byte_count = byte_count;
        break;
      }
      if (generation == 0) break;
    }
  }
}

/// The running performance, or the last one that ended.
Result<Performance> fetch_latest_performance(const ClusterConfig& config) {
  const auto status = ClusterClient(config).fetch_status();
  if (!status) return tl::unexpected(status.error());
  const auto* json = status->json.as_object().if_contains("performance");
  if (json == nullptr) return make_error("--latest needs a running voter, and none answers");
  ObjectReader reader(*json);
  return reader.make_result(
      Performance{.number = reader.read_integer("number"),
                  .start_frame = ShowFrame(reader.read_integer("start_frame"))});
}

}  // namespace

Result<std::vector<CollectedNode>> collect_logs(const ClusterConfig& config,
                                                const fs::path& output_directory,
                                                const MediaWriter& write_media,
                                                CollectionScope scope) {
  Collection collection;
  std::optional<ShowFrame> first_tick;
  if (scope == CollectionScope::kLatestPerformance) {
    const auto performance = fetch_latest_performance(config);
    if (!performance) return tl::unexpected(performance.error());
    collection.performance = performance->number;
    first_tick = performance->start_frame;
  }
  std::vector<CollectedNode> collected;
  const auto write_archive = [&](const fs::path& directory) -> Result<> {
    ClusterConfig archive = make_archive_config(config, directory);
    for (const NodeId sink : config.rig.list_sinks()) {
      const auto status = ClusterClient(config).fetch_status(sink);
      if (!status || !status->show_frame || !(status->presenting || status->is_presenting(sink)))
        continue;
      collection.start_frame = status->show_frame;
      break;
    }
    write_collection_file(directory, collection);
    // Sinks come first: whatever they have released by then is on a majority of the later copies.
    auto nodes = config.rig.list_sinks();
    std::ranges::copy(config.rig.list_nodes(Role::kVoter), std::back_inserter(nodes));
    for (const NodeId node : nodes) {
      const auto data_directory = directory / archive.get_node(node).data_directory;
      const auto byte_count = collect_node_logs(config, node, data_directory, first_tick);
      if (!byte_count && config.rig.is_sink(node) && !config.rig.has_sink_pairs())
        return tl::unexpected(byte_count.error());
      collected.push_back({config.get_node(node).name, byte_count});
    }
    if (std::ranges::none_of(collected,
                             [](const auto& node) { return node.byte_count.has_value(); }))
      return tl::unexpected(collected.front().byte_count.error());
    for (const NodeId sink : config.rig.list_sinks()) {
      const fs::path& data_directory = archive.get_node(sink).data_directory;
      // A former host has only ticks before those that the current one omitted.
      if (!first_tick || !read_last_rotated_part(directory / data_directory))
        collect_former_hosts(config, sink, directory, data_directory, collected);
    }
    copy_manifest(config.directory, directory);
    if (write_media) {
      if (auto result = write_media(archive); !result) return result;
    } else if (const auto versions = config.directory / kVersionsDirectoryName;
               fs::exists(versions)) {
      fs::create_directory_symlink(versions, directory / kVersionsDirectoryName);
    }
    write_cluster_file(archive);
    return {};
  };
  return create_output_directory(output_directory, write_archive).map([&] { return collected; });
}

}  // namespace cuelock
