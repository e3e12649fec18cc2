#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "model/disk.h"
#include "sim/environment/random.h"
#include "sim/environment/scheduler.h"
#include "storage/log_format.h"
#include "storage/memory_page_store.h"
#include "storage/memory_segments.h"

namespace cuelock::sim {

/// Log segments of a few blocks with a volatile cache and background compaction, and a marker. It
/// outlives the processes that use it.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(Scheduler& scheduler, Random& random, std::string first_segment,
                std::function<void()> completion_handler);

  [[nodiscard]] Result<std::optional<Segment>> read_next_segment(
      SegmentNumber minimum) const override;
  [[nodiscard]] std::uint64_t get_segment_bytes() const override { return segment_bytes_; }
  void start_write(LogWrite write) override;
  [[nodiscard]] WriteState get_write_state() const override {
    return has_read_failed_ ? WriteState::kFailed : write_state_;
  }
  [[nodiscard]] std::optional<Marker> read_marker() override { return marker_; }
  void write_marker(const std::optional<Marker>& marker) override;
  [[nodiscard]] std::string read_member_marker() override { return member_marker_; }
  void write_member_marker(std::string_view bytes) override {
    member_marker_ = bytes;
    is_member_marker_new_ = true;
  }
  /// True once after each write.
  [[nodiscard]] bool take_member_marker_change() {
    return std::exchange(is_member_marker_new_, false);
  }
  [[nodiscard]] MemoryPageStore& get_page_store() override { return page_store_; }

  /// The write in progress is dropped, or stays in the cache: readable, but not yet durable.
  void handle_process_exit();
  /// Clears the marker. Each unsynced write is lost, kept or torn at sector boundaries. Some power
  /// losses also tear the snapshot or drop one of its pages.
  void handle_power_loss();

  /// For `duration`, each sync takes from `minimum` to `maximum`.
  void delay_syncs(Duration minimum, Duration maximum, Duration duration = kForever);
  /// For `duration`, writes fail as on a full or defective disk, possibly after some sectors.
  void fail_writes(Duration duration = kForever);
  /// For `duration`, the segments from `first` on are unreadable.
  void fail_reads(SegmentNumber first, Duration duration);
  /// Installs the marker of an earlier process, after another has run without it.
  void restore_outdated_marker(const Marker& marker, std::string member_marker = {});
  void clear_faults();
  /// Destroys synced data: models an old, empty or corrupted disk. The snapshot stays. No process
  /// may be running.
  void replace_content(MemorySegments content);
  /// A copy of every segment, including unsynced writes.
  [[nodiscard]] MemorySegments read_log() const;

  [[nodiscard]] bool is_failing() const { return scheduler_.get_time() < failure_end_; }
  /// A failed read disables the disk until the process exits.
  [[nodiscard]] bool has_read_failed() const { return has_read_failed_; }
  [[nodiscard]] bool has_current_marker() const { return marker_ && !is_marker_outdated_; }
  [[nodiscard]] GlobalTime get_fault_end() const {
    return has_read_failed_
               ? kNever
               : std::max({delay_end_, slow_sync_end_, failure_end_, read_failure_end_});
  }
  /// What would survive a power loss now.
  [[nodiscard]] const StoredLog& get_synced_log() const { return synced_log_; }
  /// The synced log before each `replace_content`.
  [[nodiscard]] const std::vector<Log>& get_destroyed_logs() const { return destroyed_logs_; }

 private:
  void complete_write();
  void sync_writes();
  void schedule_compactions(SegmentNumber end);
  void tear_unsynced_writes();
  void damage_snapshot();
  void load_synced_log();

  Scheduler& scheduler_;
  Random& random_;
  std::function<void()> completion_handler_;
  Duration max_sync_duration_;
  std::uint64_t segment_bytes_;
  MemoryPageStore page_store_;
  /// Separate, so that the fate of a snapshot changes no other draw.
  Random snapshot_random_;

  MemorySegments synced_segments_;
  StoredLog synced_log_;
  std::vector<Log> destroyed_logs_;
  std::vector<LogWrite> unsynced_writes_;
  SegmentNumber next_segment_to_compact_ = 0;
  WriteState write_state_ = WriteState::kSynced;
  /// Identifies the current process, so that the completion of an earlier one's write is ignored.
  std::uint64_t exit_count_ = 0;
  std::optional<Marker> marker_;
  std::string member_marker_;
  bool is_member_marker_new_ = false;
  bool is_marker_outdated_ = false;

  Duration min_delay_{};
  Duration max_delay_{};
  GlobalTime delay_end_;
  /// A sync that starts before `delay_end_` can end after it.
  GlobalTime slow_sync_end_;
  GlobalTime failure_end_;
  GlobalTime read_failure_end_;
  SegmentNumber first_unreadable_segment_ = 0;
  mutable bool has_read_failed_ = false;
};

}  // namespace cuelock::sim
