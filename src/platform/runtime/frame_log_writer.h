#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <thread>

#include "model/devices.h"
#include "runtime/frame_log_directory.h"
#include "storage/frame_log_format.h"
#include "system/notifier.h"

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
  /// Waits up to 1 ms until a new epoch is in the file, so that it survives a crash of the process
  /// unless the disk is slow. It ignores a repeated epoch. Only that thread may call it.
  void record_assertion(const EpochAssertion& assertion) override;
  [[nodiscard]] bool is_failing() const override { return write_failed_ || overflow_count_ > 0; }

  /// Blocks until every recorded tick has been written or dropped.
  void wait_until_idle() const;

 private:
  class RunFiles;

  [[nodiscard]] bool is_idle() const { return popped_count_ == pushed_count_; }
  [[nodiscard]] bool is_full() const {
    return pushed_count_ - popped_count_ == kMaxQueuedTickCount;
  }
  void push_block(RecordedTick recorded);
  void write_until_stopped();

  std::unique_ptr<RunFiles> files_;
  /// For one producer and one consumer. With a mutex, a preempted writer thread could block the
  /// real-time tick thread.
  std::vector<RecordedTick> ring_;
  std::atomic<std::size_t> pushed_count_ = 0;
  std::atomic<std::size_t> popped_count_ = 0;
  std::atomic<std::int64_t> overflow_count_ = 0;
  std::atomic<bool> write_failed_ = false;
  std::atomic<bool> stopping_ = false;
  std::optional<SinkEpoch> asserted_epoch_;
  Notifier notifier_;
  std::thread thread_;
};

}  // namespace cuelock
