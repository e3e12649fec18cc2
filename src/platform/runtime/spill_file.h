#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>

#include "base/time.h"
#include "runtime/snapshot_files.h"
#include "system/worker_thread.h"

namespace cuelock {

/// Keeps pages in the file `spill` of a data directory, and a snapshot in its file `snapshot`. Only
/// one thread may call it.
class SpillFile final : public PageStore {
 public:
  explicit SpillFile(std::filesystem::path directory);

  [[nodiscard]] std::size_t get_page_bytes() const override { return kPageBytes; }
  [[nodiscard]] PageNumber store_page(std::string bytes) override;
  bool prefetch_page(PageNumber number) override;
  [[nodiscard]] SharedBytes read_page(PageNumber number) override;

  /// These two must precede `load_snapshot`. See SnapshotFiles::load_snapshot for `timeout`.
  void set_cluster_id(std::string_view cluster_id) { files_.set_cluster_id(cluster_id); }
  void set_read_timeout(Duration timeout) { read_timeout_ = timeout; }
  [[nodiscard]] std::optional<StoredSnapshot> load_snapshot() override;
  void discard_snapshot() override;
  void start_snapshot_write(SnapshotEncoder encode) override;
  [[nodiscard]] bool is_writing_snapshot() const override { return is_writing_snapshot_; }

  [[nodiscard]] std::size_t count_resident_pages() const { return resident_.size(); }

 private:
  static constexpr std::size_t kPageBytes = 32U << 10U;

  struct ResidentPage {
    SharedBytes bytes;
    std::atomic<bool> loaded = false;
    /// Setting this is the worker's last access. It stays false if the write fails.
    std::atomic<bool> evictable = false;
    LocalTime expiry = kDistantPast;
  };

  /// Returns the offset.
  [[nodiscard]] std::uint64_t allocate_range(std::uint64_t byte_count);
  void evict_pages(LocalTime now);
  void write_range(PageNumber number, const PageRange& range, ResidentPage& page);
  void load_range(const PageRange& range, ResidentPage& page) const;
  [[nodiscard]] SharedBytes read_range(const PageRange& range) const;
  void write_snapshot(const SnapshotEncoder& encode,
                      const std::deque<PageRange>& written_ranges) const;

  SnapshotFiles files_;
  std::optional<Duration> read_timeout_;
  std::deque<PageRange> ranges_;
  std::uint64_t file_bytes_ = 0;
  /// The offsets, by size, of the ranges between the pages of the loaded snapshot.
  std::multimap<std::uint64_t, std::uint64_t> free_ranges_;
  std::map<PageNumber, ResidentPage> resident_;
  LocalTime eviction_time_ = kDistantPast;

  /// The worker opens it before any page becomes evictable.
  FileDescriptor file_;
  /// These two are used only by the worker. The range of an unwritten page is empty.
  bool write_failed_ = false;
  std::deque<PageRange> written_ranges_;

  std::atomic<bool> is_writing_snapshot_ = false;
  /// Its encoding and its syncs would delay the worker's prefetches.
  WorkerThread snapshot_writer_{"snapshot-writer"};
  WorkerThread worker_{"spill-file"};
};

}  // namespace cuelock
