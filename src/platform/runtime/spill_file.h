#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>

#include "base/time.h"
#include "model/page_store.h"
#include "system/file_descriptor.h"
#include "system/worker_thread.h"

namespace cuelock {

/// Keeps pages in a file without a name, which the kernel deletes when the process ends. Only one
/// thread may call it.
class SpillFile final : public PageStore {
 public:
  explicit SpillFile(std::filesystem::path directory);

  [[nodiscard]] std::size_t get_page_bytes() const override { return kPageBytes; }
  [[nodiscard]] PageNumber store_page(std::string bytes) override;
  bool prefetch_page(PageNumber number) override;
  [[nodiscard]] SharedBytes read_page(PageNumber number) override;

  [[nodiscard]] std::size_t count_resident_pages() const { return resident_.size(); }

 private:
  static constexpr std::size_t kPageBytes = 32U << 10U;

  struct FileRange {
    std::uint64_t offset = 0;
    std::uint64_t byte_count = 0;
    std::uint64_t hash = 0;
  };
  struct ResidentPage {
    SharedBytes bytes;
    std::atomic<bool> loaded = false;
    /// Setting this is the worker's last access. It stays false if the write fails.
    std::atomic<bool> evictable = false;
    LocalTime expiry = kDistantPast;
  };

  void evict_pages(LocalTime now);
  void write_range(const FileRange& range, ResidentPage& page);
  void load_range(const FileRange& range, ResidentPage& page) const;
  [[nodiscard]] SharedBytes read_range(const FileRange& range) const;

  const std::filesystem::path directory_;
  std::deque<FileRange> ranges_;
  std::uint64_t file_bytes_ = 0;
  std::map<PageNumber, ResidentPage> resident_;
  LocalTime eviction_time_ = kDistantPast;

  /// The worker opens it before any page becomes evictable.
  FileDescriptor file_;
  /// Used only by the worker.
  bool write_failed_ = false;
  WorkerThread worker_{"spill-file"};
};

}  // namespace cuelock
