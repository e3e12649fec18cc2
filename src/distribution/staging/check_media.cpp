#include "staging/check_media.h"

#include <sys/stat.h>

#include <map>

#include "config/media_versions.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

void add_run(DamagedFile& file, const Extent& run) {
  file.chunk_count += run.count_chunks();
  const std::uint64_t last = run.first.index + run.count_chunks() - 1;
  if (!file.ranges.empty() && file.ranges.back().second + 1 == run.first.index) {
    file.ranges.back().second = last;
  } else {
    file.ranges.emplace_back(run.first.index, last);
  }
}

DamagedFile check_file(const ChunkReader& reader, AssetId asset,
                       const MediaProgressHandler& report_progress) {
  DamagedFile file;
  ExtentBuffer buffer;
  for (const Extent& extent : reader.get_layout().list_extents(asset)) {
    for (const Extent& run : extent.list_runs(reader.check_extent(extent, buffer))) {
      if (file.cause.empty()) file.cause = reader.get_table().describe_damage(run.first);
      add_run(file, run);
    }
    report_progress("Verifying", reader.get_layout().get_progress(extent));
  }
  return file;
}

}  // namespace

Result<std::vector<DamagedFile>> check_media(const ClusterConfig& config,
                                             std::span<const NodeId> players, MediaVersion version,
                                             const MediaProgressHandler& report_progress) {
  std::vector<DamagedFile> damaged_files;
  std::map<std::tuple<AssetId, dev_t, ino_t>, DamagedFile> results;
  for (const NodeId player : players) {
    const auto opened = open_media_version(config, player, version);
    if (!opened) return tl::unexpected(opened.error());
    const ChunkReader& reader = **opened;
    for (AssetId asset; asset.value < reader.get_manifest().assets.size(); ++asset) {
      const auto path = reader.get_path(asset);
      struct stat status{};
      const std::string stat_error = ::stat(path.c_str(), &status) == 0 ? "" : describe_errno();
      const auto [result, is_new] = results.try_emplace({asset, status.st_dev, status.st_ino});
      if (is_new) result->second = check_file(reader, asset, report_progress);
      if (result->second.chunk_count == 0) continue;
      DamagedFile& file = damaged_files.emplace_back(result->second);
      file.player = player;
      file.path = path;
      if (!stat_error.empty()) file.cause = stat_error;
    }
  }
  return damaged_files;
}

}  // namespace cuelock
