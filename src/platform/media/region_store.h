#pragma once

// The manifest verifies only whole chunks, and a disk page holds a whole frame. So a player keeps a
// copy of each region that it has played, in consecutive records that it can verify by themselves.

#include <atomic>
#include <filesystem>
#include <optional>

#include "media/chunk_reader.h"
#include "system/worker_thread.h"

namespace cuelock {

/// Within a media directory. No asset's name starts with a dot.
inline constexpr std::string_view kRegionsDirectoryName = ".regions";

/// A cache on disk: any file may be missing, damaged or outdated. For use by one thread, but
/// several processes may share the directory.
class RegionStore {
 public:
  static constexpr std::uint64_t kDefaultMaxBytes = std::uint64_t{4} << 30U;

  explicit RegionStore(std::filesystem::path directory, std::uint64_t max_bytes = kDefaultMaxBytes)
      : directory_(std::move(directory)), max_bytes_(max_bytes) {}

  /// Like ChunkReader::read_chunk, but only `region` of each frame in `buffer` becomes valid.
  [[nodiscard]] Result<> read_region(ChunkReader& reader, ChunkId chunk, const Region& region,
                                     ChunkBuffer& buffer);

 private:
  /// Later records are dropped, so a slow disk delays no read.
  static constexpr std::size_t kMaxQueuedWriteCount = 256;
  static constexpr std::size_t kWritesPerSizeCheck = 4096;

  void queue_write(const std::filesystem::path& path, std::uint64_t offset, std::string record);
  /// Until the others fit `max_bytes_`.
  void remove_oldest_files() const;

  const std::filesystem::path directory_;
  const std::uint64_t max_bytes_;
  std::atomic<std::size_t> queued_write_count_ = 0;
  // Used only by the writer thread.
  std::size_t write_count_ = 0;
  bool has_logged_error_ = false;
  /// Most players never need it.
  std::optional<WorkerThread> writer_;
};

}  // namespace cuelock
