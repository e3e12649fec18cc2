#pragma once

#include "media/host_budget.h"
#include "model/devices.h"
#include "system/clock.h"

namespace cuelock {

/// Reports the duration of a voter's log writes, so that slow ones pause the host's media I/O.
class SyncMonitor {
 public:
  SyncMonitor(const std::filesystem::path& budget_path, const Disk& disk)
      : budget_(budget_path), disk_(disk) {}

  /// Call this before each poll, to see a write end, and after it, to see the next one start.
  void observe_disk() {
    const LocalTime now = read_monotonic_clock();
    if (is_writing_) {
      budget_.report_latency(now - write_start_);
    } else {
      write_start_ = now;
    }
    is_writing_ = disk_.get_write_state() == Disk::WriteState::kInProgress;
  }

 private:
  HostBudget budget_;
  const Disk& disk_;
  bool is_writing_ = false;
  LocalTime write_start_;
};

}  // namespace cuelock
