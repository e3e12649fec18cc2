#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/result.h"
#include "media/manifest.h"

namespace cuelock {

struct ChunkId {
  AssetId asset;
  /// The index within the asset.
  std::uint64_t index = 0;
};

using ChunkBuffer = std::array<char, kChunkBytes>;

/// Reads chunks from one media directory and verifies them against the manifest. Thread-safe.
class ChunkReader {
 public:
  /// Fails if the chunk table is not that of `manifest`. Missing media files are not an error.
  [[nodiscard]] static Result<std::unique_ptr<ChunkReader>> open_media(
      const Manifest& manifest, const std::filesystem::path& chunk_table_path,
      const std::filesystem::path& media_directory);

  /// May block. It opens the file again, and so finds one that was restored or replaced.
  [[nodiscard]] Result<> read_chunk(ChunkId chunk, ChunkBuffer& buffer);
  /// Never waits for the disk. Returns false unless the chunk is in the page cache and is valid.
  [[nodiscard]] bool try_read_chunk(ChunkId chunk, ChunkBuffer& buffer) const;

  /// The index of `chunk` in the chunk table.
  [[nodiscard]] std::uint64_t get_table_index(ChunkId chunk) const {
    return first_table_indexes_[chunk.asset.value] + chunk.index;
  }
  [[nodiscard]] const Asset& get_asset(AssetId asset) const { return assets_.at(asset.value); }

 private:
  static constexpr std::size_t kMaxOpenFileCount = 256;

  using ReadFunction = std::size_t (*)(const FileDescriptor&, std::uint64_t, std::span<char>);

  struct OpenFile {
    AssetId asset;
    FileDescriptor descriptor;
  };

  ChunkReader(std::vector<Asset> assets, FileDescriptor chunk_table,
              std::filesystem::path media_directory);

  /// Returns null if the file cannot be opened, with the cause in `errno`.
  std::shared_ptr<const OpenFile> open_asset(AssetId asset);
  [[nodiscard]] std::shared_ptr<const OpenFile> find_open_asset(AssetId asset) const;
  [[nodiscard]] bool read_and_verify(const OpenFile& file, ChunkId chunk, ChunkBuffer& buffer,
                                     ReadFunction read_bytes) const;

  const std::vector<Asset> assets_;
  const FileDescriptor chunk_table_;
  const std::filesystem::path media_directory_;
  std::vector<std::uint64_t> first_table_indexes_;

  /// Never held during a system call.
  mutable std::mutex mutex_;
  /// Direct-mapped by asset. Files stay open because open(2) may wait for the disk.
  std::array<std::shared_ptr<const OpenFile>, kMaxOpenFileCount> open_files_;
};

}  // namespace cuelock
