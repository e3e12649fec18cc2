#include "media/chunk_reader.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>

#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Like read_at, but reads only from the page cache. Returns 0 on file systems without RWF_NOWAIT.
std::size_t read_cached_at(const FileDescriptor& file, std::uint64_t offset,
                           std::span<char> buffer) {
  const iovec vector{buffer.data(), buffer.size()};
  return std::max<ssize_t>(
      ::preadv2(file.get(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT), 0);
}

}  // namespace

Result<std::unique_ptr<ChunkReader>> ChunkReader::open_media(
    const Manifest& manifest, const std::filesystem::path& chunk_table_path,
    const std::filesystem::path& media_directory) {
  return ChunkTable::open_table(manifest, chunk_table_path).map([&](ChunkTable&& table) {
    return std::unique_ptr<ChunkReader>(
        new ChunkReader(manifest, std::move(table), media_directory));
  });
}

ChunkReader::ChunkReader(Manifest manifest, ChunkTable table, std::filesystem::path media_directory)
    : version_(manifest.compute_version()),
      manifest_(std::move(manifest)),
      table_(std::move(table)),
      media_directory_(std::move(media_directory)) {}

void ChunkReader::open_files() {
  std::size_t file_count = 0;
  for (AssetId asset; asset.value < manifest_.assets.size() && file_count < kMaxOpenFileCount;
       ++asset) {
    if (manifest_.assets[asset.value].size == 0) continue;
    open_asset(asset);
    ++file_count;
  }
}

void ChunkReader::close_files() {
  decltype(open_files_) replaced;  // Closed after the mutex is released.
  const std::scoped_lock lock(mutex_);
  open_files_.swap(replaced);
}

std::vector<AssetId> ChunkReader::list_incomplete_assets() const {
  std::vector<AssetId> assets;
  for (AssetId asset; asset.value < manifest_.assets.size(); ++asset) {
    const std::uint64_t expected_size = manifest_.assets[asset.value].size;
    if (expected_size == 0) continue;
    std::error_code error;
    const auto size = std::filesystem::file_size(get_path(asset), error);
    if (error || size < expected_size) assets.push_back(asset);
  }
  return assets;
}

ChunkMask ChunkReader::check_extent(const Extent& extent, ExtentBuffer& buffer) const {
  return table_.find_damage(extent, buffer.read_extent(get_path(extent.first.asset), extent));
}

Result<> ChunkReader::read_chunk(ChunkId chunk, ChunkBuffer& buffer) {
  const auto describe_failure = [&](const std::string& cause) {
    return make_error("{}, chunk {}: {}", get_path(chunk.asset).string(), chunk.index, cause);
  };
  const auto file = open_asset(chunk.asset);
  if (!file) return describe_failure(describe_errno());
  try {
    if (read_and_verify(*file, chunk, buffer, read_at)) return {};
    return describe_failure(table_.describe_damage(chunk));
  } catch (const std::system_error& error) {
    return describe_failure(error.what());
  }
}

bool ChunkReader::try_read_chunk(ChunkId chunk, ChunkBuffer& buffer) const {
  const auto file = find_open_asset(chunk.asset);
  return file && read_and_verify(*file, chunk, buffer, read_cached_at);
}

std::shared_ptr<const ChunkReader::OpenFile> ChunkReader::open_asset(AssetId asset) {
  const auto path = get_path(asset);
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) return nullptr;
  // An access-time update may wait for the journal. Only the file's owner may set this flag.
  ::fcntl(descriptor.get(), F_SETFL, O_NOATIME);
  // The player prefetches. Kernel read-ahead would add megabytes, partly on the frame thread.
  ::posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_RANDOM);

  auto file = std::make_shared<const OpenFile>(OpenFile{asset, std::move(descriptor)});
  auto replaced = file;  // Closed after the mutex is released.
  const std::scoped_lock lock(mutex_);
  open_files_[asset.value % kMaxOpenFileCount].swap(replaced);
  return file;
}

std::shared_ptr<const ChunkReader::OpenFile> ChunkReader::find_open_asset(AssetId asset) const {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return nullptr;
  const auto& file = open_files_[asset.value % kMaxOpenFileCount];
  return file && file->asset == asset ? file : nullptr;
}

bool ChunkReader::read_and_verify(const OpenFile& file, ChunkId chunk, ChunkBuffer& buffer,
                                  ChunkTable::ReadFunction read_bytes) const {
  const Extent extent = get_layout().make_extent(chunk, 1);
  const std::size_t byte_count =
      read_bytes(file.descriptor, extent.get_offset(), std::span(buffer).first(extent.size));
  std::ranges::fill(std::span(buffer).subspan(extent.size), '\0');
  return table_.find_damage(extent, {buffer.data(), byte_count}, read_bytes).none();
}

}  // namespace cuelock
