#include "deploy/backup.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <boost/algorithm/string/erase.hpp>

#include "api/staged_media.h"
#include "client/cluster_client.h"
#include "config/cluster_file.h"
#include "config/endpoints.h"
#include "config/media_versions.h"
#include "deploy/export_rig.h"
#include "maintenance/maintenance_client.h"
#include "showfile/show_file.h"
#include "staging/check_media.h"
#include "system/files.h"
#include "system/system_call.h"
#include "transfer/local_media.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// Media versions share their unchanged files, so the copy keeps the hard links within `source`.
void copy_directory_tree(const fs::path& source, const fs::path& target) {
  std::map<std::pair<dev_t, ino_t>, fs::path> copies;
  fs::create_directory(target);
  for (const auto& entry :
       fs::recursive_directory_iterator(source, fs::directory_options::follow_directory_symlink)) {
    const fs::path path = target / entry.path().lexically_relative(source);
    struct stat status{};
    check_system_call(::stat(entry.path().c_str(), &status), entry.path().c_str());
    if (entry.is_directory()) {
      fs::create_directory(path);
    } else if (const auto [copy, is_new] = copies.try_emplace({status.st_dev, status.st_ino}, path);
               is_new) {
      fs::copy_file(entry, path);
    } else {
      fs::create_hard_link(copy->second, path);
    }
  }
}

/// Reads and hashes every byte.
Result<std::shared_ptr<const ChunkReader>> open_backup_media(
    const ClusterConfig& backup, const MediaProgressHandler& report_progress) {
  const auto version = read_recorded_version(backup);
  if (backup.profile != DirectoryProfile::kArchive || !version)
    return make_error("{} is not the result of `cuelock backup create`", backup.directory.string());
  const NodeId player = backup.rig.get_player(SurfaceId(), 0);
  const auto damaged_files = check_media(backup, {&player, 1}, *version, report_progress);
  if (!damaged_files) return tl::unexpected(damaged_files.error());
  if (!damaged_files->empty()) {
    const DamagedFile& file = damaged_files->front();
    return make_error("the media file {} is damaged: {}",
                      file.path.lexically_relative(backup.directory).string(), file.cause);
  }
  return open_media_version(backup, player, *version);
}

}  // namespace

Result<std::vector<CollectedNode>> create_backup(const ClusterConfig& config, NodeId local_player,
                                                 const fs::path& directory,
                                                 const MediaProgressHandler& report_progress) {
  const ClusterClient client(config);
  const auto status = client.wait_for_leader(kDefaultRetryDuration);
  if (!status) return tl::unexpected(status.error());
  const auto show_text = client.export_show();
  if (!show_text) return tl::unexpected(show_text.error());
  const auto add_content = [&](ClusterConfig& backup) -> Result<> {
    const StreamOpener open_stream = [&](NodeId endpoint, const StopSignal& stop) {
      return MaintenanceClient(config, endpoint).open_media_stream(stop);
    };
    LocalMedia media(config, local_player, RateLimiter::kUnlimitedRate, open_stream,
                     report_progress);
    if (!media.obtain_version(status->media_version)) {
      return make_error("neither this machine nor a reachable host has the active media version {}",
                        format_media_version(status->media_version));
    }
    // This needs the names of that version.
    const auto rig_text = export_rig_file(config);
    if (!rig_text) return tl::unexpected(rig_text.error());
    copy_directory_tree(get_endpoint(config, local_player).media_directory,
                        backup.directory / kOperatorMediaDirectoryName);
    if (const auto versions = config.directory / kVersionsDirectoryName; fs::exists(versions))
      copy_directory_tree(versions, backup.directory / kVersionsDirectoryName);
    write_file(backup.directory / kShowFileName, *show_text);
    write_file(backup.directory / "rig.toml", *rig_text);
    record_active_version(backup, status->media_version);
    for (const NodeId player : backup.rig.list_nodes(Role::kPlayer))
      backup.nodes[backup.rig.get_node_index(player)].media_directory = kOperatorMediaDirectoryName;
    write_cluster_file(backup);
    check_system_call(::syncfs(open_file(backup.directory, O_RDONLY).get()), "syncfs");
    return read_backup(backup.directory, config.rig, report_progress).map([](const auto&) {});
  };
  return collect_logs(config, directory, add_content);
}

Result<BackupContent> read_backup(const fs::path& directory, const Rig& target,
                                  const MediaProgressHandler& report_progress) {
  const auto backup = load_cluster_config(directory);
  if (!backup) return tl::unexpected(backup.error());
  if (backup->rig.frame_rate != target.frame_rate) {
    return make_error("the backup has frame_rate {}, and the cluster has {}",
                      format_frame_rate(backup->rig.frame_rate),
                      format_frame_rate(target.frame_rate));
  }
  const auto media = open_backup_media(*backup, report_progress);
  if (!media) return tl::unexpected(media.error());
  const fs::path show_path = directory / kShowFileName;
  const auto text = read_file(show_path, kMaxShowFileBytes);
  if (!text) return tl::unexpected(text.error());
  Rig rig = target;
  rig.assets = load_name_index(*backup).get_rig().assets;
  return parse_show_file(*text, rig, show_path.string()).map([&](const ShowFile& file) {
    // With its base_revision, the show could replace only itself.
    return BackupContent{boost::erase_all_copy(*text, file.base_revision), *media};
  });
}

}  // namespace cuelock
