#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/result.h"
#include "media/chunk_table.h"

namespace cuelock {

/// A short chunk is padded with zeros.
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

  /// Reads `extent` into `buffer`, bypassing the page cache, and returns its damaged chunks. It
  /// takes no lock.
  [[nodiscard]] ChunkMask check_extent(const Extent& extent, ExtentBuffer& buffer) const;
  /// The assets whose files are missing or too short. May block.
  [[nodiscard]] std::vector<AssetId> list_incomplete_assets() const;
  [[nodiscard]] bool has_all_files() const { return list_incomplete_assets().empty(); }

  /// Opens files ahead of their use, which `try_read_chunk` needs. May block.
  void open_files();
  void close_files();

  [[nodiscard]] MediaVersion get_version() const { return version_; }
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  [[nodiscard]] const ChunkTable& get_table() const { return table_; }
  [[nodiscard]] const ChunkLayout& get_layout() const { return table_.get_layout(); }
  [[nodiscard]] std::filesystem::path get_path(AssetId asset) const {
    return get_asset_path(media_directory_, manifest_.assets.at(asset.value));
  }

 private:
  static constexpr std::size_t kMaxOpenFileCount = 256;

  struct OpenFile {
    AssetId asset;
    FileDescriptor descriptor;
  };

  ChunkReader(Manifest manifest, ChunkTable table, std::filesystem::path media_directory);

  /// Returns null if the file cannot be opened, with the cause in `errno`.
  std::shared_ptr<const OpenFile> open_asset(AssetId asset);
  [[nodiscard]] std::shared_ptr<const OpenFile> find_open_asset(AssetId asset) const;
  [[nodiscard]] bool read_and_verify(const OpenFile& file, ChunkId chunk, ChunkBuffer& buffer,
                                     ChunkTable::ReadFunction read_bytes) const;

  const MediaVersion version_;
  const Manifest manifest_;
  const ChunkTable table_;
  const std::filesystem::path media_directory_;

  /// Never held during a system call, and never waited for by `try_read_chunk`.
  mutable std::mutex mutex_;
  /// Direct-mapped by asset. Files stay open because open(2) may wait for the disk.
  std::array<std::shared_ptr<const OpenFile>, kMaxOpenFileCount> open_files_;
};

}  // namespace cuelock
