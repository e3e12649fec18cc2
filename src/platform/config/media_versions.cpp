#include "config/media_versions.h"

#include <fstream>
#include <set>

#include "config/directory_listing.h"
#include "config/manifest_file.h"
#include "parsing/table_reader.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// Written last, so a version without it is incomplete.
constexpr std::string_view kStagedFileName = "staged.toml";
constexpr std::int64_t kStagedFileVersion = 1;
constexpr std::string_view kActiveFileName = "active-media.toml";
constexpr std::int64_t kActiveFileVersion = 1;

/// Pairs of a sequence number and a version.
std::set<std::pair<std::int64_t, MediaVersion>> read_staged_files(const ClusterConfig& config) {
  std::set<std::pair<std::int64_t, MediaVersion>> staged;
  for (const fs::path& path : list_readable_entries(config.directory / kVersionsDirectoryName)) {
    const auto version = parse_media_version(path.filename().string());
    if (!version) continue;
    std::ignore =
        read_toml_file(path / kStagedFileName, kStagedFileVersion, [&](const TableReader& root) {
          staged.emplace(root.get_integer("sequence", {1, INT32_MAX}), *version);
        });
  }
  return staged;
}

bool is_initial_version(const ClusterConfig& config, MediaVersion version) {
  return version == MediaVersion() || version == config.rig.media_version;
}

}  // namespace

fs::path get_version_directory(const ClusterConfig& config, const fs::path& root,
                               MediaVersion version) {
  if (is_initial_version(config, version)) return root;
  return root / kVersionsDirectoryName / format_media_version(version);
}

std::vector<MediaVersion> list_media_versions(const ClusterConfig& config) {
  std::vector versions{config.rig.media_version};
  for (const auto& [sequence, version] : read_staged_files(config)) versions.push_back(version);
  return versions;
}

bool is_version_published(const ClusterConfig& config, MediaVersion version) {
  std::error_code ignored;
  return is_initial_version(config, version) ||
         fs::exists(get_version_directory(config, config.directory, version) / kStagedFileName,
                    ignored);
}

void publish_media_version(const ClusterConfig& config, MediaVersion version) {
  if (is_initial_version(config, version)) return;
  const auto staged = read_staged_files(config);
  write_file(get_version_directory(config, config.directory, version) / kStagedFileName,
             fmt::format("version = {}\nsequence = {}\n", kStagedFileVersion,
                         staged.empty() ? 1 : staged.rbegin()->first + 1));
}

void record_active_version(const ClusterConfig& config, MediaVersion version) {
  if (read_recorded_version(config) == version) return;
  std::ofstream(config.directory / kActiveFileName) << fmt::format(
      "version = {}\nmedia_version = {:?}\n", kActiveFileVersion, format_media_version(version));
}

std::optional<MediaVersion> read_recorded_version(const ClusterConfig& config) {
  std::optional<MediaVersion> version;
  std::ignore = read_toml_file(config.directory / kActiveFileName, kActiveFileVersion,
                               [&](const TableReader& root) {
                                 version = parse_media_version(root.get_string("media_version"));
                               });
  return version;
}

Result<Manifest> read_version_manifest(const ClusterConfig& config, MediaVersion version) {
  if (is_initial_version(config, version)) return config.manifest;
  const fs::path directory = get_version_directory(config, config.directory, version);
  auto manifest = read_manifest_file(directory);
  if (manifest && manifest->compute_version() != version) {
    return make_error("{} holds the manifest of version {}", directory.string(),
                      format_media_version(manifest->compute_version()));
  }
  return manifest;
}

Result<std::unique_ptr<ChunkReader>> open_media_version(const ClusterConfig& config, NodeId player,
                                                        MediaVersion version) {
  return read_version_manifest(config, version).and_then([&](const Manifest& manifest) {
    return ChunkReader::open_media(
        manifest, get_version_directory(config, config.directory, version) / kChunkTableFileName,
        get_version_directory(config, config.get_node(player).media_directory, version));
  });
}

}  // namespace cuelock
