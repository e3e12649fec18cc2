#include "deploy/collect_logs.h"

#include "client/cluster_client.h"
#include "config/cluster_file.h"
#include "config/collection_file.h"
#include "config/endpoints.h"
#include "config/media_versions.h"
#include "deploy/output_directory.h"
#include "maintenance/maintenance_client.h"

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

}  // namespace

Result<std::vector<CollectedNode>> collect_logs(const ClusterConfig& config,
                                                const fs::path& output_directory) {
  std::vector<CollectedNode> collected;
  const auto write_archive = [&](const fs::path& directory) -> Result<> {
    const ClusterConfig archive = make_archive_config(config, directory);
    if (const auto status = ClusterClient(config).fetch_status(config.rig.get_arbiter());
        status && status->presenting && status->show_frame)
      write_collection_file(directory, *status->show_frame);
    // Sinks come first: whatever they have released by then is on a majority of the later copies.
    auto nodes = config.rig.list_sinks();
    std::ranges::copy(config.rig.list_nodes(Role::kVoter), std::back_inserter(nodes));
    for (const NodeId node : nodes) {
      const auto data_directory = directory / archive.get_node(node).data_directory;
      const auto byte_count =
          MaintenanceClient::create_for_node(config, node).collect_logs(data_directory);
      if (!byte_count && node == nodes.front()) return tl::unexpected(byte_count.error());
      if (!byte_count) fs::remove_all(data_directory);
      collected.push_back({config.get_node(node).name, byte_count});
    }
    copy_manifest(config.directory, directory);
    if (const auto versions = config.directory / kVersionsDirectoryName; fs::exists(versions)) {
      fs::create_directory_symlink(versions, directory / kVersionsDirectoryName);
    }
    write_cluster_file(archive);
    return {};
  };
  return create_output_directory(output_directory, write_archive).map([&] { return collected; });
}

}  // namespace cuelock
