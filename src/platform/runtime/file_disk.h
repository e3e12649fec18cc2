#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <thread>

#include "model/disk.h"
#include "runtime/marker_file.h"
#include "runtime/preallocated_file.h"
#include "runtime/segment_directory.h"
#include "runtime/spill_file.h"
#include "storage/log_format.h"
#include "system/worker_thread.h"

namespace cuelock {

/// Log segments that one background thread writes and another compacts, and a marker file.
class FileDisk final : public Disk {
 public:
  /// While idle, the writer thread keeps this many bytes of zeros after the last write, in the
  /// current segment and the next.
  static constexpr std::uint64_t kTargetReserveBytes = 8U << 20U;

  /// The writer thread calls `on_write_done` after each write, failed or not. Throws
  /// std::system_error only for the marker; an unusable directory fails the first write.
  FileDisk(const std::filesystem::path& data_directory, const std::filesystem::path& marker_path,
           std::function<void()> on_write_done, std::uint64_t segment_bytes = kDefaultSegmentBytes);
  /// Finishes the write and the compactions in progress.
  ~FileDisk() override;

  /// The stored snapshot of another cluster is ignored.
  void set_cluster_id(std::string_view cluster_id) { spill_file_.set_cluster_id(cluster_id); }
  /// A later read of a segment fails if it takes longer than `timeout`.
  void set_read_timeout(Duration timeout) {
    read_timeout_ = timeout;
    spill_file_.set_read_timeout(timeout);
  }
  /// True from such a failure until `replace_unread_log`.
  [[nodiscard]] bool has_read_timed_out() const { return overdue_read_.valid(); }
  /// Requires `has_read_timed_out()`.
  [[nodiscard]] bool has_overdue_read_ended() const;
  /// Enables writes again. The next one sets every segment aside and starts a new log. Requires
  /// `has_read_timed_out()`.
  void replace_unread_log();

  /// An error disables all writes, which could overwrite records that are intact.
  [[nodiscard]] Result<std::optional<Segment>> read_next_segment(
      SegmentNumber minimum) const override;
  [[nodiscard]] std::uint64_t get_segment_bytes() const override { return segment_bytes_; }
  void start_write(LogWrite write) override;
  [[nodiscard]] WriteState get_write_state() const override { return state_; }
  /// The path and the cause. Requires the state kFailed.
  [[nodiscard]] const std::string& get_failure_message() const;

  [[nodiscard]] std::optional<Marker> read_marker() override { return marker_.read_marker(); }
  void write_marker(const std::optional<Marker>& marker) override { marker_.write_marker(marker); }
  [[nodiscard]] std::string read_member_marker() override { return marker_.read_member_marker(); }
  void write_member_marker(std::string_view bytes) override { marker_.write_member_marker(bytes); }

  [[nodiscard]] PageStore& get_page_store() override { return spill_file_; }

 private:
  struct OpenSegments {
    SegmentNumber current_number;
    PreallocatedFile current;
    PreallocatedFile next;

    [[nodiscard]] std::uint64_t get_reserve_bytes() const {
      return current.get_reserve_bytes() + next.get_reserve_bytes();
    }
  };

  [[nodiscard]] Result<std::optional<Segment>> read_with_timeout(SegmentNumber minimum) const;
  void run_writer();
  void perform_write(const LogWrite& write);
  void select_segment(SegmentNumber number);
  /// The file that needs more zeros, or null.
  [[nodiscard]] PreallocatedFile* find_file_to_extend();
  void extend_reserve(PreallocatedFile& file);
  void compact_segments_before(SegmentNumber end);

  const SegmentDirectory directory_;
  const std::uint64_t segment_bytes_;
  const std::function<void()> on_write_done_;
  MarkerFile marker_;
  SpillFile spill_file_;
  mutable std::atomic<WriteState> state_ = WriteState::kSynced;
  /// Written before the state becomes kFailed.
  mutable std::string failure_message_;
  mutable bool has_read_failed_ = false;
  std::optional<Duration> read_timeout_;
  mutable std::future<Result<std::optional<Segment>>> overdue_read_;
  std::atomic<bool> replaces_log_ = false;

  // Used only by the writer thread.
  /// Null until the first write identifies the current segment.
  std::unique_ptr<OpenSegments> segments_;
  /// Cleared by any error and set by a successful write, which bounds the retries.
  bool may_extend_ = false;

  /// Used only by `compactor_`, which gets one task per segment.
  SegmentNumber next_segment_to_compact_ = 0;
  WorkerThread compactor_{"log-compactor"};

  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<LogWrite> pending_write_;
  bool stopping_ = false;
  std::thread writer_;
};

}  // namespace cuelock
