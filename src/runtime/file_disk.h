#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "model/devices.h"
#include "runtime/marker_file.h"
#include "runtime/preallocated_file.h"

namespace cuelock {

/// A log file that a background thread writes, and a marker file.
class FileDisk final : public Disk {
 public:
  /// While idle, the writer thread keeps this many bytes of zeros after the last write.
  static constexpr std::uint64_t kTargetReserveBytes = 8U << 20U;

  /// The writer thread calls `on_write_done` after each write, failed or not. Throws
  /// std::system_error only for the marker; an unusable log file fails the first write.
  FileDisk(const std::filesystem::path& log_path, const std::filesystem::path& marker_path,
           std::function<void()> on_write_done);
  /// Finishes the write in progress.
  ~FileDisk() override;

  /// An unreadable file is logged and counts as an empty disk, from which every role recovers.
  [[nodiscard]] std::string read_log() override;
  void start_write(std::uint64_t offset, std::string blocks) override;
  [[nodiscard]] WriteState get_write_state() const override { return state_; }
  /// The path and the cause. Requires the state kFailed.
  [[nodiscard]] const std::string& get_failure_message() const;

  [[nodiscard]] std::optional<Marker> read_marker() override { return marker_.read_marker(); }
  void write_marker(const std::optional<Marker>& marker) override { marker_.write_marker(marker); }

 private:
  struct Write {
    std::uint64_t offset = 0;
    std::string blocks;
  };

  void run_writer();
  void perform_write(const Write& write);
  void extend_reserve();

  const std::filesystem::path log_path_;
  const std::function<void()> on_write_done_;
  MarkerFile marker_;
  std::atomic<WriteState> state_ = WriteState::kSynced;
  /// Written once, before the state becomes kFailed.
  std::string failure_message_;

  // Used only by the writer thread.
  PreallocatedFile file_;
  /// Cleared by any error and set by a successful write, which bounds the retries.
  bool may_extend_ = true;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Write> pending_write_;
  bool stopping_ = false;
  std::thread writer_;
};

}  // namespace cuelock
