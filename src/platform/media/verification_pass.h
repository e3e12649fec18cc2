#pragma once

#include <thread>

#include "media/chunk_reader.h"
#include "media/host_budget.h"

namespace cuelock {

/// Reads and hashes every byte of one version on idle-priority threads, and keeps the number of
/// damaged chunks of each extent: 1 MB for 1 TB, however much is damaged. Thread-safe without
/// locks.
class VerificationPass {
 public:
  /// Starts the threads. They call `on_change` for new damage and at the end of the pass.
  VerificationPass(const ChunkReader& reader, RateLimiter limiter, std::function<void()> on_change);
  ~VerificationPass() { stop_.request_stop(); }

  [[nodiscard]] bool is_complete() const { return scanned_bytes_ == total_bytes_; }
  /// The result has no `repaired_chunk_count` and no `staged_versions`.
  [[nodiscard]] MediaStatus get_status() const;

  [[nodiscard]] bool is_damaged(std::size_t extent_index) const;
  /// Records a newer result for an extent. It has no effect before the pass has read that extent.
  void update_extent(std::size_t extent_index, std::size_t damaged_chunk_count);

 private:
  void scan_extents(ExtentBuffer& buffer);
  void record_extent(std::size_t extent_index, std::size_t damaged_chunk_count);

  const ChunkReader& reader_;
  const RateLimiter limiter_;
  const std::function<void()> on_change_;
  const LocalTime start_time_;
  const std::int64_t total_bytes_;

  /// Per extent: 0 until it is read, then 1 plus the number of its damaged chunks.
  std::vector<std::atomic<std::uint8_t>> results_;
  std::atomic<std::size_t> next_index_ = 0;
  std::atomic<std::int64_t> scanned_bytes_ = 0;
  /// The bytes of the extents without damage.
  std::atomic<std::int64_t> verified_bytes_ = 0;
  std::atomic<std::int64_t> damaged_chunk_count_ = 0;

  /// Owned here because freeing one takes the address-space lock, which idle threads must avoid.
  std::vector<ExtentBuffer> buffers_;
  StopSignal stop_;
  std::vector<std::jthread> threads_;
};

}  // namespace cuelock
