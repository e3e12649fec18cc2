#include "staging/stage_media.h"

#include <sys/stat.h>

#include <set>

#include "config/manifest_file.h"
#include "config/media_versions.h"
#include "media/host_budget.h"
#include "staging/version_history.h"
#include "staging/version_installer.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// Its functions throw std::runtime_error.
class Stager {
 public:
  Stager(const ClusterConfig& config, SourceFiles sources,
         const MediaProgressHandler& report_progress)
      : config_(config),
        sources_(std::move(sources)),
        report_progress_(report_progress),
        budget_(config.get_budget_path()) {}

  StageResult stage_version(std::span<const NodeId> players,
                            std::optional<MediaVersion> active_version) {
    const auto lock = try_lock_media(config_);
    if (!lock.is_open()) throw std::runtime_error("another process is staging media");
    read_earlier_versions(active_version ? active_version : read_recorded_version(config_));
    assign_asset_ids();
    const MediaVersion version = write_manifest();
    for (const NodeId player : players) install_version(player, version);
    if (result_.manifest.assets.size() > catalogue_.assets.size()) catalogue_ = result_.manifest;
    write_manifest_file(versions_directory_, catalogue_);
    history_[version] = {result_.manifest.chunk_table_hash, result_.manifest.assets.size()};
    write_version_history(versions_directory_, history_);
    publish_media_version(config_, version);
    return result_;
  }

 private:
  /// Each manifest extends the longest earlier one, so an AssetId means one name in all versions.
  /// A copy of that one outlives its version, because a loaded show may still have its ids.
  void read_earlier_versions(std::optional<MediaVersion> active_version) {
    const bool has_copy = fs::exists(versions_directory_ / kManifestFileName);
    if (has_copy) catalogue_ = unwrap_result(read_manifest_file(versions_directory_));
    history_ = unwrap_result(read_version_history(versions_directory_));
    std::vector<Asset> newest;
    std::set<std::string> removed_names;
    const auto add_removed_assets = [&](const std::vector<Asset>& assets) {
      for (const auto& [name, frame_count] : assets) {
        if (frame_count > 0 && !sources_.contains(name) && removed_names.insert(name).second)
          result_.removed_assets.push_back(name);
      }
    };
    for (const MediaVersion version : list_media_versions(config_)) {
      auto result = read_version_manifest(config_, version);
      if (!result && has_copy) continue;
      Manifest manifest = unwrap_result(std::move(result));
      newest = manifest.list_assets();
      if (!active_version || version == active_version) add_removed_assets(newest);
      history_[version] = {manifest.chunk_table_hash, newest.size()};
      if (newest.size() > catalogue_.assets.size()) catalogue_ = std::move(manifest);
    }
    add_removed_assets(newest);
  }

  void assign_asset_ids() {
    Manifest& manifest = result_.manifest;
    manifest.frame_rate = config_.rig.frame_rate;
    SourceFiles remaining = sources_;
    for (const Asset& asset : catalogue_.assets) {
      const auto source = remaining.extract(asset.name);
      manifest.assets.push_back(source ? source.mapped().asset : MediaAsset{{asset.name}});
    }
    for (const auto& [name, source] : remaining) manifest.assets.push_back(source.asset);
    if (manifest.count_bytes() > kMaxMediaBytes) {
      throw std::runtime_error(fmt::format("the version has {} bytes; the limit is {}",
                                           manifest.count_bytes(), kMaxMediaBytes));
    }
  }

  /// The source of an earlier version gives that version again, although later ones added names.
  /// Of several such versions the longest is the newest.
  void match_earlier_version() {
    auto& assets = result_.manifest.assets;
    std::optional<std::size_t> matching_count;
    for (const auto& [version, summary] : history_) {
      if (summary.chunk_table_hash != result_.manifest.chunk_table_hash ||
          summary.asset_id_count > assets.size())
        continue;
      Manifest prefix = result_.manifest;
      prefix.assets.resize(summary.asset_id_count);
      if (prefix.compute_version() == version)
        matching_count = std::max(matching_count.value_or(0), summary.asset_id_count);
    }
    if (matching_count) assets.resize(*matching_count);
  }

  MediaVersion write_manifest() {
    Manifest& manifest = result_.manifest;
    const ChunkLayout layout(manifest);
    const auto read_source = [&](const Extent& extent, ExtentBuffer& buffer) {
      begin_extent("Hashing", layout, extent);
      const auto& [path, asset] = sources_.at(manifest.assets[extent.first.asset.value].name);
      const std::string_view bytes = buffer.read_extent(path, extent);
      if (bytes.size() == extent.size && fs::file_size(path) == asset.size) return bytes;
      throw std::runtime_error(fmt::format("{} is unreadable at byte {}, or its size has changed",
                                           path.string(), extent.get_offset()));
    };
    const fs::path table_path = versions_directory_ / "chunks.partial";
    fs::create_directories(table_path.parent_path());
    // One thread, because the source is often a portable disk that seeks slowly.
    manifest.chunk_table_hash = write_chunk_table(manifest, table_path, 1, read_source);
    match_earlier_version();
    const MediaVersion version = manifest.compute_version();
    const fs::path directory = get_version_directory(config_, config_.directory, version);
    fs::create_directories(directory);
    sync_parent_directory(directory);
    fs::rename(table_path, directory / kChunkTableFileName);
    write_manifest_file(directory, manifest);
    return version;
  }

  /// The first player on each file system gets the files, and the others get hard links to them.
  void install_version(NodeId player, MediaVersion version) {
    const fs::path directory =
        get_version_directory(config_, config_.get_node(player).media_directory, version);
    fs::create_directories(directory);
    struct stat status{};
    check_system_call(::stat(directory.c_str(), &status), "stat");
    const auto [first, is_first] = installed_directories_.emplace(status.st_dev, directory);
    if (is_first) install_files(player, version);
    std::set<fs::path> parents{directory.parent_path()};
    for (const auto& [name, source] : sources_) {
      const fs::path path = get_asset_path(directory, source.asset);
      replace_with_link(get_asset_path(first->second, source.asset), path);
      parents.insert(path.parent_path());
    }
    for (const fs::path& parent : parents) sync_parent_directory(parent / ".");
  }

  void install_files(NodeId player, MediaVersion version) {
    auto versions = list_media_versions(config_);
    std::erase(versions, version);
    const auto previous =
        versions.empty() ? nullptr
                         : open_media_version(config_, player, versions.back()).value_or(nullptr);
    const auto target = unwrap_result(open_media_version(config_, player, version));
    FileInstaller installer(*target, previous.get(), result_.totals, [&](const Extent& extent) {
      begin_extent("Installing", target->get_layout(), extent);
    });
    for (AssetId id; id.value < result_.manifest.assets.size(); ++id) {
      const MediaAsset& asset = result_.manifest.assets[id.value];
      if (asset.size > 0) installer.install_file(id, sources_.at(asset.name).path);
    }
  }

  void begin_extent(std::string_view step, const ChunkLayout& layout, const Extent& extent) {
    const RateLimiter limiter(schedule_, budget_.get_schedules().pause_end,
                              RateLimiter::kUnlimitedRate);
    std::ignore = limiter.acquire_bytes(extent.size, stop_);
    report_progress_(step, layout.get_progress(extent));
  }

  const ClusterConfig& config_;
  const fs::path versions_directory_ = config_.directory / kVersionsDirectoryName;
  const SourceFiles sources_;
  const MediaProgressHandler& report_progress_;
  HostBudget budget_;
  Schedule schedule_;
  StopSignal stop_;
  std::map<dev_t, fs::path> installed_directories_;
  /// Has every name with an AssetId.
  Manifest catalogue_;
  VersionHistory history_;
  StageResult result_;
};

}  // namespace

Result<StageResult> stage_media(const ClusterConfig& config, std::span<const NodeId> players,
                                const StageOptions& options,
                                const MediaProgressHandler& report_progress) {
  try {
    return scan_source_directory(options.source_directory, options.table_path,
                                 config.rig.frame_rate)
        .map([&](SourceDirectory source) {
          StageResult result = Stager(config, std::move(source.files), report_progress)
                                   .stage_version(players, options.active_version);
          result.skipped_files = std::move(source.skipped_files);
          return result;
        });
  } catch (const std::runtime_error& error) {
    return make_error("cannot stage {}: {}", options.source_directory.string(), error.what());
  }
}

}  // namespace cuelock
