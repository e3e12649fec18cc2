#pragma once

// Bulk reads and writes that leave the page cache to playback.

#include <memory>

#include "media/extent.h"
#include "system/file_descriptor.h"

namespace cuelock {

/// Memory for one extent, aligned for O_DIRECT.
class ExtentBuffer {
 public:
  [[nodiscard]] std::span<char> get_bytes(const Extent& extent) {
    return std::span(storage_->bytes).first(extent.size);
  }
  /// Reads with O_DIRECT. The result is short for a truncated file, and empty for a missing or
  /// unreadable one. It is valid until the next use of this buffer.
  std::string_view read_extent(const std::filesystem::path& path, const Extent& extent);

 private:
  struct alignas(kDiskBlockBytes) Storage {
    std::array<char, kExtentBytes> bytes;
  };

  std::unique_ptr<Storage> storage_ = std::make_unique_for_overwrite<Storage>();
};

/// Sets O_DIRECT. It has no effect on a file system without direct I/O.
void bypass_page_cache(const FileDescriptor& file);
/// Opens a file for writing, and creates it and its directory if needed. Throws std::system_error.
[[nodiscard]] FileDescriptor create_media_file(const std::filesystem::path& path);
/// Writes back `extent` and drops it from the page cache, so that dirty pages never accumulate in
/// front of a log sync. Throws std::system_error.
void flush_extent(const FileDescriptor& file, const Extent& extent);

}  // namespace cuelock
