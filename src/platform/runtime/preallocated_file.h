#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "model/disk.h"
#include "system/file_descriptor.h"

namespace cuelock {

/// A file of blocks that ends in a reserve of written zeros. Overwriting the reserve changes no
/// metadata, so its sync does not wait for the file system's journal; fallocate does not achieve
/// that. The first write or extension opens the file, and creates it and its directories if needed.
/// Both block, and throw std::system_error.
class PreallocatedFile {
 public:
  explicit PreallocatedFile(std::filesystem::path path) : path_(std::move(path)) {}

  /// Writes and syncs whole blocks.
  void write_blocks(std::uint64_t offset, std::string_view blocks);
  /// Appends and syncs one step of zeros, unless the reserve already has `target_bytes`.
  void extend_reserve(std::uint64_t target_bytes);

  /// 0 if the file is not open yet.
  [[nodiscard]] std::uint64_t get_file_bytes() const { return size_; }
  /// The number of bytes after the last write, or 0 if the file is not open yet.
  [[nodiscard]] std::uint64_t get_reserve_bytes() const { return size_ - last_write_end_; }

 private:
  /// O_DIRECT needs aligned memory.
  struct alignas(kDiskBlockBytes) Block {
    std::array<char, kDiskBlockBytes> bytes;
  };

  void ensure_open();
  void write_and_sync(std::uint64_t offset, std::string_view blocks);

  std::filesystem::path path_;
  FileDescriptor file_;
  std::uint64_t size_ = 0;
  std::uint64_t last_write_end_ = 0;
  std::vector<Block> buffer_;
};

}  // namespace cuelock
