#include "media/region_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <map>

#include "base/hash.h"
#include "system/background_priority.h"

namespace cuelock {
namespace {

using RecordChecksum = std::array<char, sizeof(std::uint64_t)>;

/// The rows of `region` in each frame of `buffer`.
std::vector<std::span<char>> list_region_rows(ChunkBuffer& buffer, const Region& region) {
  const auto rows = locate_rows(region, kMediaFrameBytes);
  std::vector<std::span<char>> spans;
  for (std::size_t frame = 0; frame < kFramesPerChunk; ++frame) {
    for (std::size_t row = 0; row < rows.count; ++row)
      spans.push_back(
          std::span(buffer).subspan((frame * kMediaFrameBytes) + rows.get_offset(row), rows.size));
  }
  return spans;
}

/// It covers the manifest's digest of the chunk, so a record is valid in exactly the media versions
/// that have this chunk.
RecordChecksum compute_record_checksum(std::string_view pixels, const Digest& digest,
                                       const Region& region) {
  const auto seed = hash_bytes({digest.data(), digest.size()},
                               hash_integers(region.left, region.top, region.right, region.bottom));
  return std::bit_cast<RecordChecksum>(hash_bytes(pixels, seed));
}

bool read_record(const std::filesystem::path& path, std::uint64_t offset, std::string& record) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file.is_open() && ::pread(file.get(), record.data(), record.size(),
                                   static_cast<off_t>(offset)) == std::ssize(record);
}

}  // namespace

Result<> RegionStore::read_region(ChunkReader& reader, ChunkId chunk, const Region& region,
                                  ChunkBuffer& buffer) {
  std::array<Digest, 1> digest{};
  if (!reader.get_table().read_digests(chunk, digest)) return reader.read_chunk(chunk, buffer);
  const auto rows = list_region_rows(buffer, region);
  const std::size_t pixel_count = rows.size() * rows.front().size();
  std::string record(pixel_count + sizeof(RecordChecksum), '\0');
  const auto compute_checksum = [&] {
    return compute_record_checksum({record.data(), pixel_count}, digest[0], region);
  };
  const auto stored_checksum = std::span(record).subspan(pixel_count);
  const auto path = directory_ / fmt::format("{}-{}-{}-{}-{}", chunk.asset.value, region.left,
                                             region.top, region.right, region.bottom);
  const std::uint64_t offset = chunk.index * record.size();

  if (read_record(path, offset, record) &&
      std::ranges::equal(stored_checksum, compute_checksum())) {
    for (std::size_t index = 0; index < rows.size(); ++index)
      record.copy(rows[index].data(), rows[index].size(), index * rows[index].size());
    return {};
  }
  return reader.read_chunk(chunk, buffer).map([&] {
    auto output = record.begin();
    for (const auto row : rows) output = std::ranges::copy(row, output).out;
    std::ranges::copy(compute_checksum(), output);
    queue_write(path, offset, std::move(record));
  });
}

void RegionStore::queue_write(const std::filesystem::path& path, std::uint64_t offset,
                              std::string record) {
  if (queued_write_count_ >= kMaxQueuedWriteCount) return;
  if (!writer_) {
    writer_.emplace("media-regions").post_task([] {
      enter_background("media-regions", BackgroundPriority::kLow);
    });
  }
  ++queued_write_count_;
  writer_->post_task([this, path, offset, record = std::move(record)] {
    try {
      std::filesystem::create_directories(directory_);
      if (write_count_++ % kWritesPerSizeCheck == 0) remove_oldest_files();
      write_at(open_file(path, O_WRONLY | O_CREAT), offset, record);
    } catch (const std::system_error& error) {
      if (!std::exchange(has_logged_error_, true))
        spdlog::warn("cannot store a region, so its clip is read whole: {}", error.what());
    }
    --queued_write_count_;
  });
}

void RegionStore::remove_oldest_files() const {
  std::multimap<std::time_t, std::pair<std::filesystem::path, std::uint64_t>, std::greater<>> files;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory_)) {
    // A file has holes where its clip was not played.
    if (struct stat status{}; ::stat(path.c_str(), &status) == 0)
      files.insert({status.st_mtime, {path, status.st_blocks * S_BLKSIZE}});
  }
  std::uint64_t total_bytes = 0;
  for (const auto& [write_time, file] : files) {
    total_bytes += file.second;
    if (total_bytes > max_bytes_) std::filesystem::remove(file.first);
  }
}

}  // namespace cuelock
