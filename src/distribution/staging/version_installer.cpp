#include "staging/version_installer.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <set>

#include "config/directory_listing.h"
#include "config/endpoints.h"
#include "config/manifest_file.h"
#include "config/media_versions.h"
#include "staging/file_installer.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// Bounds the dirty pages in front of a log sync to 8 MiB.
constexpr std::size_t kMaxCachedPieceCount = 32;
constexpr std::string_view kPartialTableName = "chunks.partial";

/// It is outside the version's directory, so that a deleted version is not fetched again.
fs::path get_installed_marker_path(const fs::path& media_directory, MediaVersion version) {
  return media_directory / kVersionsDirectoryName / (format_media_version(version) + ".installed");
}

/// Zeros for a missing file.
struct stat get_file_status(const fs::path& path) {
  struct stat status{};
  ::stat(path.c_str(), &status);
  return status;
}

/// Whether `path` has `size` bytes and can be linked into `directory`. A player verifies the
/// content, and repairs it, once the version is active.
bool is_linkable(const fs::path& path, std::uint64_t size, const fs::path& directory) {
  const struct stat status = get_file_status(path);
  return std::cmp_equal(status.st_size, size) && status.st_dev == get_file_status(directory).st_dev;
}

}  // namespace

FileDescriptor try_lock_media(const ClusterConfig& config) {
  auto lock = open_file(config.directory, O_RDONLY | O_DIRECTORY);
  const int result = ::flock(lock.get(), LOCK_EX | LOCK_NB);
  if (result != 0 && errno == EWOULDBLOCK) return {};
  check_system_call(result, "flock");
  return lock;
}

bool was_version_installed(const fs::path& media_directory, MediaVersion version) {
  std::error_code ignored;
  return fs::exists(get_installed_marker_path(media_directory, version), ignored);
}

bool is_version_installed(const ClusterConfig& config, const fs::path& media_directory,
                          MediaVersion version) {
  std::error_code ignored;
  return was_version_installed(media_directory, version) &&
         fs::exists(get_version_directory(config, media_directory, version), ignored) &&
         is_version_published(config, version);
}

void install_manifest(const ClusterConfig& config, const PushRecord& record) {
  const MediaVersion version = record.manifest.compute_version();
  write_push_record(config, record);
  if (!read_version_manifest(config, version)) {
    const fs::path directory = get_version_directory(config, config.directory, version);
    fs::create_directories(directory);
    sync_parent_directory(directory);
    write_manifest_file(directory, record.manifest);
  }
  if (!is_version_published(config, version)) publish_media_version(config, version);
}

VersionInstaller::VersionInstaller(const ClusterConfig& config, NodeId endpoint,
                                   FileDescriptor lock, PieceStore& store, Options options)
    : config_(config),
      endpoint_(endpoint),
      lock_(std::move(lock)),
      store_(store),
      options_(std::move(options)),
      media_directory_(config.get_node(endpoint).media_directory),
      manifest_directory_(get_version_directory(config, config.directory, store.get_version())),
      partial_directory_(media_directory_ / kVersionsDirectoryName / "partial"),
      local_files_(manifest_.assets.size()),
      buffer_(kPieceBytes, '\0') {
  fs::create_directories(partial_directory_);
  if (ChunkTable::open_table(manifest_, manifest_directory_ / kChunkTableFileName)) {
    find_copies_of_version();
  } else {
    const fs::path directory = config.directory / kVersionsDirectoryName;
    fs::create_directories(directory);
    table_writer_.emplace(manifest_, directory / kPartialTableName);
  }
  auto versions = list_media_versions(config);
  for (; !versions.empty(); versions.pop_back()) find_files_of_version(versions.back());
  for (const auto& [asset, path] : options_.source_paths) {
    if (!is_resolved(asset)) local_files_[asset.value] = {path};
  }
  check_free_space();
  // The other processes of this machine may make their links at the same time.
  if (!table_writer_ && progress_.required_bytes == 0) lock_ = {};
}

void VersionInstaller::find_copies_of_version() {
  std::vector directories{media_directory_};
  for (const NodeConfig& endpoint : list_endpoints(config_)) {
    const fs::path& directory = endpoint.media_directory;
    if (!directory.empty() && was_version_installed(directory, store_.get_version()))
      directories.push_back(directory);
  }
  for (AssetId asset; asset.value < local_files_.size(); ++asset) {
    const MediaAsset& expected = manifest_.assets[asset.value];
    for (const fs::path& directory : directories) {
      if (is_resolved(asset)) break;
      const fs::path path =
          get_asset_path(get_version_directory(config_, directory, store_.get_version()), expected);
      if (get_file_status(path).st_size > 0)
        local_files_[asset.value] = {path, is_linkable(path, expected.size, partial_directory_)};
    }
  }
}

void VersionInstaller::find_files_of_version(MediaVersion version) {
  std::map<std::string_view, AssetId> unresolved;
  for (AssetId asset; asset.value < local_files_.size(); ++asset) {
    if (!is_resolved(asset)) unresolved[manifest_.assets[asset.value].name] = asset;
  }
  if (unresolved.empty()) return;
  const auto opened = open_media_version(config_, endpoint_, version);
  if (!opened) return;
  const ChunkReader& reader = **opened;
  for (AssetId local_asset; local_asset.value < reader.get_manifest().assets.size();
       ++local_asset) {
    const MediaAsset& local = reader.get_manifest().assets[local_asset.value];
    const auto match = unresolved.find(local.name);
    if (match == unresolved.end() || local.size == 0) continue;
    report_progress();
    const AssetId asset = match->second;
    LocalFile& file = local_files_[asset.value];
    const fs::path path = reader.get_path(local_asset);
    const bool may_be_identical =
        is_linkable(path, manifest_.assets[asset.value].size, partial_directory_);
    if (!may_be_identical && !file.path.empty()) continue;
    auto digests = read_chunk_digests(reader, local_asset);
    if (may_be_identical &&
        compute_fingerprint(digests) == record_.files[asset.value].fingerprint) {
      if (table_writer_) table_writer_->write_digests({asset}, digests);
      file = {path, true};
    } else if (file.path.empty()) {
      file = {path, false, std::move(digests)};
    }
  }
}

void VersionInstaller::check_free_space() {
  std::set<fs::path> partial_paths;
  std::uint64_t new_bytes = 0;
  for (AssetId asset; asset.value < local_files_.size(); ++asset) {
    if (is_resolved(asset)) continue;
    const fs::path path = get_partial_path(asset);
    const std::uint64_t size = manifest_.assets[asset.value].size;
    progress_.required_bytes += size;
    if (partial_paths.insert(path).second)
      new_bytes += size - std::min<std::uint64_t>(size, get_file_status(path).st_size);
  }
  progress_.remaining_bytes = progress_.required_bytes;
  if (new_bytes == 0) return;
  // They belong to an interrupted transfer of other content.
  for (const fs::path& path : list_readable_entries(partial_directory_)) {
    if (!partial_paths.contains(path)) fs::remove(path);
  }
  require_free_space(partial_directory_, new_bytes);
}

void VersionInstaller::install_version(PieceSource& source) {
  for (AssetId asset; asset.value < local_files_.size(); ++asset) {
    if (manifest_.assets[asset.value].size == 0) continue;
    report_progress();
    if (is_resolved(asset)) {
      // A peer that lacks the file needs its list.
      get_piece_list(asset, source);
      store_.set_file(asset, local_files_[asset.value].path, true);
    } else {
      fill_file(asset, source);
    }
  }
  commit_version();
}

PieceList VersionInstaller::get_piece_list(AssetId asset, PieceSource& source) {
  const ContentId& file = record_.files[asset.value];
  auto pieces = read_piece_list(config_, file);
  if (!pieces) {
    source.fetch_piece_list(asset, [&](std::string_view bytes) {
      if (compute_sha256(bytes) == file.sha256) pieces = copy_content_ids(bytes);
      return pieces.has_value();
    });
    write_piece_list(config_, pieces.value());
  }
  const MediaAsset& expected = manifest_.assets[asset.value];
  if (pieces->size() != count_pieces(expected.size)) {
    throw std::runtime_error(fmt::format("{:?} has {} bytes, but {} pieces", expected.name,
                                         expected.size, pieces->size()));
  }
  return *std::move(pieces);
}

void VersionInstaller::fill_file(AssetId asset, PieceSource& source) {
  const fs::path path = get_partial_path(asset);
  const OpenFile file{asset, get_piece_list(asset, source),
                      std::make_shared<FileDescriptor>(open_file(path, O_RDWR | O_CREAT))};
  store_.set_file(asset, path, false);
  const FileDescriptor local_file(
      ::open(local_files_[asset.value].path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto accept_piece = [&](std::size_t piece_index, std::string_view bytes) {
    if (compute_sha256(bytes) != file.pieces[piece_index].sha256) return false;
    progress_.fetched_bytes += bytes.size();
    return add_piece(file, piece_index, bytes, true);
  };
  for (std::size_t first = 0; first < file.pieces.size(); first += kMaxBatchPieceCount) {
    PieceBatch batch{asset, first};
    for (std::size_t bit = 0; bit < std::min(kMaxBatchPieceCount, file.pieces.size() - first);
         ++bit)
      batch.mask[bit] = !reuse_piece(file, first + bit, local_file);
    if (batch.mask.any()) source.fetch_pieces(batch, accept_piece);
  }
}

bool VersionInstaller::reuse_piece(const OpenFile& file, std::size_t piece_index,
                                   const FileDescriptor& local_file) {
  const Extent extent = get_piece_extent(manifest_, file.asset, piece_index);
  const auto read_piece = [&](const FileDescriptor& descriptor) {
    // An unreadable piece is as good as a missing one.
    const auto byte_count = ::pread(descriptor.get(), buffer_.data(), extent.size,
                                    static_cast<off_t>(extent.get_offset()));
    return std::string_view(buffer_.data(), std::max<ssize_t>(byte_count, 0));
  };
  if (add_piece(file, piece_index, read_piece(*file.descriptor), false)) return true;
  const auto& local_digests = local_files_[file.asset.value].chunk_digests;
  return local_file.is_open() &&
         (local_digests.empty() ||
          compute_fingerprint(get_piece_digests(local_digests, piece_index)) ==
              file.pieces[piece_index].fingerprint) &&
         add_piece(file, piece_index, read_piece(local_file), true);
}

bool VersionInstaller::add_piece(const OpenFile& file, std::size_t piece_index,
                                 std::string_view bytes, bool needs_write) {
  const std::vector<Digest> digests = hash_chunks(bytes);
  if (compute_fingerprint(digests) != file.pieces[piece_index].fingerprint) return false;
  const Extent extent = get_piece_extent(manifest_, file.asset, piece_index);
  if (needs_write) write_at(*file.descriptor, extent.get_offset(), bytes);
  store_.add_piece(file.asset, piece_index);
  if (table_writer_) table_writer_->write_digests(extent.first, digests);
  if (needs_write) {
    ::sync_file_range(file.descriptor->get(), static_cast<off_t>(extent.get_offset()),
                      static_cast<off_t>(extent.size), SYNC_FILE_RANGE_WRITE);
    cached_writes_.emplace_back(file.descriptor, extent);
    if (cached_writes_.size() > kMaxCachedPieceCount) {
      flush_extent(*cached_writes_.front().first, cached_writes_.front().second);
      cached_writes_.pop_front();
    }
    std::ignore = options_.limiter.acquire_bytes(bytes.size(), options_.stop);
  }
  progress_.remaining_bytes -= bytes.size();
  report_progress();
  return true;
}

void VersionInstaller::commit_version() {
  const MediaVersion version = store_.get_version();
  const fs::path directory = get_version_directory(config_, media_directory_, version);
  for (AssetId asset; asset.value < local_files_.size(); ++asset) {
    if (is_resolved(asset)) continue;
    local_files_[asset.value].path = get_partial_path(asset);
    const auto file = open_file(get_partial_path(asset), O_RDONLY);
    check_system_call(::fdatasync(file.get()), "fdatasync");
    report_progress();
  }
  if (table_writer_) {
    if (table_writer_->finish_table() != manifest_.chunk_table_hash)
      throw std::runtime_error("the files do not match the manifest's chunk_table_hash");
    fs::create_directories(manifest_directory_);
    fs::rename(config_.directory / kVersionsDirectoryName / kPartialTableName,
               manifest_directory_ / kChunkTableFileName);
    sync_parent_directory(manifest_directory_ / kChunkTableFileName);
  }
  std::set<fs::path> directories{(media_directory_ / kVersionsDirectoryName).parent_path()};
  for (AssetId asset; asset.value < local_files_.size(); ++asset) {
    if (manifest_.assets[asset.value].size == 0) continue;
    const fs::path path = get_asset_path(directory, manifest_.assets[asset.value]);
    replace_with_link(local_files_[asset.value].path, path);
    fs::path parent = path.parent_path();
    while (parent != parent.root_path() && directories.insert(parent).second)
      parent = parent.parent_path();
    report_progress();
  }
  for (const fs::path& parent : directories) sync_parent_directory(parent / ".");
  store_.set_complete(directory);
  for (AssetId asset; asset.value < local_files_.size(); ++asset) {
    if (!is_resolved(asset)) fs::remove(get_partial_path(asset));
  }
  install_manifest(config_, record_);
  std::ignore = open_file(get_installed_marker_path(media_directory_, version), O_WRONLY | O_CREAT);
  lock_ = {};
}

fs::path VersionInstaller::get_partial_path(AssetId asset) const {
  return partial_directory_ / format_sha256(record_.files[asset.value].sha256);
}

void VersionInstaller::report_progress() {
  if (options_.stop.is_requested()) throw std::runtime_error("the installation was stopped");
  ++progress_.step_count;
  options_.report_progress(progress_);
}

}  // namespace cuelock
