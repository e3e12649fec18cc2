#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "model/devices.h"

namespace cuelock {

/// Ticks that may wait for the disk: 68 s at 60 fps. Further ticks are dropped.
inline constexpr std::size_t kMaxQueuedTickCount = 4096;

/// The frame logs in the sink's `data_directory`, one per run of the sink, oldest first.
[[nodiscard]] std::vector<std::filesystem::path> list_frame_logs(
    const std::filesystem::path& data_directory);

/// Writes a new frame log under `data_directory`/frames from its own low-priority thread. While
/// the disk fails it drops ticks, and stores their number with the next tick that it can write.
class FrameLogWriter final : public TickRecorder {
 public:
  explicit FrameLogWriter(const std::filesystem::path& data_directory);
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
