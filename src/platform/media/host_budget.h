#pragma once

// The processes of a cluster on one host pace their background I/O through a few atomic times in
// shared memory. There is no lock, so a process that is killed or paused blocks no other. The times
// are from the wall clock, because the monotonic clock differs between time namespaces.

#include <atomic>
#include <filesystem>

#include "system/notifier.h"
#include "system/shared_mapping.h"

namespace cuelock {

/// The time since the Unix epoch at which the next operation may start.
using Schedule = std::atomic<Duration>;

class HostBudget {
 public:
  /// A log sync or a playback read that takes longer than this pauses background I/O...
  static constexpr Duration kSlowLatency = 12ms;
  /// ...for this long.
  static constexpr Duration kPauseDuration = 100ms;

  /// All zeros is the initial state. The format version is part of the file name.
  struct Schedules {
    Schedule pause_end;
    Schedule verification;
    Schedule download;
    Schedule upload;
  };

  /// Maps `path`, which it creates if needed. Throws std::system_error.
  explicit HostBudget(const std::filesystem::path& path) : mapping_(path, sizeof(Schedules)) {}

  /// Reports the duration of a foreground operation. Never blocks.
  void report_latency(Duration latency) const;
  [[nodiscard]] Schedules& get_schedules() const {
    return *static_cast<Schedules*>(mapping_.get_address());
  }

 private:
  SharedMapping mapping_;
};

/// Gives each operation the next free interval of a schedule. Thread-safe.
class RateLimiter {
 public:
  /// A schedule further ahead than this follows a backward step of the clock, and is reset.
  static constexpr Duration kMaxDelay = 30s;
  /// An operation yields to this many pauses, so that it also completes on a disk that stays slow.
  static constexpr std::size_t kMaxPauseCount = 10;
  /// Faster than any disk. Unlike a rate of 0, it yields to pauses.
  static constexpr std::int64_t kUnlimitedRate = 100'000'000'000;

  /// With `bytes_per_second` 0 it never waits, not even during a pause.
  RateLimiter(Schedule& schedule, const Schedule& pause_end, std::int64_t bytes_per_second)
      : schedule_(&schedule), pause_end_(&pause_end), bytes_per_second_(bytes_per_second) {}

  [[nodiscard]] std::int64_t get_rate() const { return bytes_per_second_; }
  /// Returns the delay from the wall-clock time `now` to the start of the reserved interval.
  [[nodiscard]] Duration reserve_bytes(std::size_t byte_count, Duration now) const;
  /// Blocks until `byte_count` bytes may be transferred. Returns false on a stop request.
  [[nodiscard]] bool acquire_bytes(std::size_t byte_count, const StopSignal& stop) const;

 private:
  [[nodiscard]] Duration get_remaining_pause(Duration now) const;

  Schedule* schedule_;
  const Schedule* pause_end_;
  std::int64_t bytes_per_second_;
};

}  // namespace cuelock
