#pragma once

#include "media/chunk_reader.h"

namespace cuelock {

/// Where the bytes of the installed files came from.
struct InstallTotals {
  std::uint64_t copied_bytes = 0;   ///< From the source directory.
  std::uint64_t reused_bytes = 0;   ///< From the previous version.
  std::uint64_t present_bytes = 0;  ///< From an earlier run for the same version.
};

/// Builds the files of a version in one media directory. A file gets its final name only after all
/// of it has been read back and verified, and no file with a final name is ever written to.
class FileInstaller {
 public:
  /// `previous` may be null. `before_extent` is called before the I/O for each extent.
  FileInstaller(const ChunkReader& target, const ChunkReader* previous, InstallTotals& totals,
                std::function<void(const Extent&)> before_extent)
      : target_(target),
        previous_(previous),
        totals_(totals),
        before_extent_(std::move(before_extent)) {}

  /// Throws std::runtime_error.
  void install_file(AssetId asset, const std::filesystem::path& source_path);

 private:
  /// The chunks of `extent` that have the same digest in the previous version of its asset.
  [[nodiscard]] ChunkMask find_unchanged_chunks(const Extent& extent) const;
  [[nodiscard]] bool is_unchanged(AssetId asset) const;
  [[nodiscard]] ChunkMask find_damage(const std::filesystem::path& path, const Extent& extent);
  [[nodiscard]] bool is_intact(const std::filesystem::path& path, AssetId asset);
  void fill_extent(const std::filesystem::path& path, const Extent& extent,
                   const std::filesystem::path& source_path);

  const ChunkReader& target_;
  const ChunkReader* previous_;
  InstallTotals& totals_;
  std::function<void(const Extent&)> before_extent_;
  ExtentBuffer buffer_;
};

/// Throws std::runtime_error unless `byte_count` more bytes leave room for the logs of a show.
void require_free_space(const std::filesystem::path& directory, std::uint64_t byte_count);

/// Atomically makes `path` a hard link to `existing_path`. Throws std::system_error.
void replace_with_link(const std::filesystem::path& existing_path,
                       const std::filesystem::path& path);

}  // namespace cuelock
