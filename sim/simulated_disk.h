#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "model/devices.h"
#include "sim/random.h"
#include "sim/scheduler.h"
#include "storage/log_format.h"

namespace cuelock::sim {

/// A log file with a volatile cache, and a marker. It outlives the processes that use it.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(Scheduler& scheduler, Random& random, std::string content,
                std::function<void()> completion_handler);

  [[nodiscard]] std::string read_log() override;
  void start_write(std::uint64_t offset, std::string blocks) override;
  [[nodiscard]] WriteState get_write_state() const override { return write_state_; }
  [[nodiscard]] std::optional<Marker> read_marker() override { return marker_; }
  void write_marker(const std::optional<Marker>& marker) override { marker_ = marker; }

  /// The write in progress is dropped, or stays in the cache: readable, but not yet durable.
  void handle_process_exit();
  /// Clears the marker. Each unsynced write is lost, kept or torn at sector boundaries.
  void handle_power_loss();

  /// For `duration`, each sync takes from `minimum` to `maximum`.
  void delay_syncs(Duration minimum, Duration maximum, Duration duration = kForever);
  /// For `duration`, writes fail as on a full or defective disk, possibly after some sectors.
  void fail_writes(Duration duration = kForever);
  void clear_faults();
  /// Destroys synced data: models an old, empty or corrupted disk. No process may be running.
  void replace_content(std::string content);

  [[nodiscard]] bool is_failing() const { return scheduler_.get_time() < failure_end_; }
  [[nodiscard]] GlobalTime get_fault_end() const { return std::max(delay_end_, failure_end_); }
  /// What would survive a power loss now.
  [[nodiscard]] const StoredLog& get_synced_log() const { return synced_log_; }
  /// The synced log before each `replace_content`.
  [[nodiscard]] const std::vector<Log>& get_destroyed_logs() const { return destroyed_logs_; }

 private:
  struct Write {
    std::uint64_t offset = 0;
    std::string bytes;
  };

  void complete_write();
  void sync_writes();
  void tear_unsynced_writes();
  void parse_synced_bytes();

  Scheduler& scheduler_;
  Random& random_;
  std::function<void()> completion_handler_;
  Duration max_sync_duration_;

  std::string synced_bytes_;
  StoredLog synced_log_;
  std::vector<Log> destroyed_logs_;
  std::vector<Write> unsynced_writes_;
  WriteState write_state_ = WriteState::kSynced;
  /// Identifies the current process, so that the completion of an earlier one's write is ignored.
  std::uint64_t exit_count_ = 0;
  std::optional<Marker> marker_;

  Duration min_delay_{};
  Duration max_delay_{};
  GlobalTime delay_end_;
  GlobalTime failure_end_;
};

}  // namespace cuelock::sim
