#include "media/chunk_reader.h"

#include <fcntl.h>
#include <sys/uio.h>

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
  try {
    auto chunk_table = open_file(chunk_table_path, O_RDONLY);
    if (const std::string hash = hash_file(chunk_table); hash != manifest.chunk_table_hash) {
      return make_error("{} has the hash {}, but the manifest's chunk_table_hash is {}",
                        chunk_table_path.string(), hash, manifest.chunk_table_hash);
    }
    return std::unique_ptr<ChunkReader>(
        new ChunkReader(manifest.assets, std::move(chunk_table), media_directory));
  } catch (const std::system_error& error) {
    return make_error("cannot read {}: {}", chunk_table_path.string(), error.code().message());
  }
}

ChunkReader::ChunkReader(std::vector<Asset> assets, FileDescriptor chunk_table,
                         std::filesystem::path media_directory)
    : assets_(std::move(assets)),
      chunk_table_(std::move(chunk_table)),
      media_directory_(std::move(media_directory)) {
  std::uint64_t table_index = 0;
  for (AssetId asset; asset.value < assets_.size(); ++asset) {
    first_table_indexes_.push_back(table_index);
    table_index += count_chunks(get_asset(asset));
    if (asset.value < kMaxOpenFileCount) open_asset(asset);
  }
}

Result<> ChunkReader::read_chunk(ChunkId chunk, ChunkBuffer& buffer) {
  const auto describe_failure = [&](const std::string& cause) {
    return make_error("{}, chunk {}: {}",
                      get_asset_path(media_directory_, get_asset(chunk.asset)).string(),
                      chunk.index, cause);
  };
  const auto file = open_asset(chunk.asset);
  if (!file) return describe_failure(describe_errno());
  try {
    if (read_and_verify(*file, chunk, buffer, read_at)) return {};
    return describe_failure("the content does not match the manifest");
  } catch (const std::system_error& error) {
    return describe_failure(error.what());
  }
}

bool ChunkReader::try_read_chunk(ChunkId chunk, ChunkBuffer& buffer) const {
  const auto file = find_open_asset(chunk.asset);
  return file && read_and_verify(*file, chunk, buffer, read_cached_at);
}

std::shared_ptr<const ChunkReader::OpenFile> ChunkReader::open_asset(AssetId asset) {
  const auto path = get_asset_path(media_directory_, get_asset(asset));
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) return nullptr;
  // An access-time update may wait for the journal. Only the file's owner may set this flag.
  ::fcntl(descriptor.get(), F_SETFL, O_NOATIME);

  auto file = std::make_shared<const OpenFile>(OpenFile{asset, std::move(descriptor)});
  auto replaced = file;  // Closed after the mutex is released.
  const std::scoped_lock lock(mutex_);
  open_files_[asset.value % kMaxOpenFileCount].swap(replaced);
  return file;
}

std::shared_ptr<const ChunkReader::OpenFile> ChunkReader::find_open_asset(AssetId asset) const {
  const std::scoped_lock lock(mutex_);
  const auto& file = open_files_[asset.value % kMaxOpenFileCount];
  return file && file->asset == asset ? file : nullptr;
}

bool ChunkReader::read_and_verify(const OpenFile& file, ChunkId chunk, ChunkBuffer& buffer,
                                  ReadFunction read_bytes) const {
  const auto bytes = std::span(buffer).first(get_chunk_bytes(get_asset(chunk.asset), chunk.index));
  const auto digest_offset = kChunkTableHeader.size() + (get_table_index(chunk) * sizeof(Digest));
  Digest expected{};
  return read_bytes(file.descriptor, chunk.index * kChunkBytes, bytes) == bytes.size() &&
         read_bytes(chunk_table_, digest_offset, expected) == expected.size() &&
         compute_digest({bytes.data(), bytes.size()}) == expected;
}

}  // namespace cuelock
