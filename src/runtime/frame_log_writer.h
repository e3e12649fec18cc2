#pragma once

#include <filesystem>
#include <memory>

#include "model/devices.h"
#include "runtime/frame_log_directory.h"

namespace cuelock {

/// Ticks that may wait for the disk: 68 s at 60 fps. Further ticks are dropped.
inline constexpr std::size_t kMaxQueuedTickCount = 4096;

/// Writes a new frame log under `data_directory`/frames from its own low-priority thread. While
/// the disk fails it drops ticks, and stores their number with the next tick that it can write.
class FrameLogWriter final : public TickRecorder {
 public:
  /// It removes the oldest parts, of any run, to keep all frame logs within `budget_bytes`.
  explicit FrameLogWriter(const std::filesystem::path& data_directory,
                          std::uint64_t budget_bytes = UINT64_MAX);
  /// Writes and syncs the queued ticks.
  ~FrameLogWriter() override;

  /// Takes no lock and never blocks. Only one thread may call it.
  void record_tick(ClosedTick tick) override;
  [[nodiscard]] bool is_failing() const override;

  /// Blocks until every recorded tick has been written or dropped.
  void wait_until_idle() const;

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace cuelock
