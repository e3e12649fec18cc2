#include "runtime/frame_log_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "runtime/scheduling.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Rotation removes one part at a time, and so keeps most of the budget in use.
constexpr std::uint64_t kMinPartCount = 16;
constexpr std::uint64_t kMaxPartBytes = 64U << 20U;

/// A hung disk must not stop the tick thread.
constexpr Duration kAssertionWriteTimeout = 1ms;

bool is_deleted(const FileDescriptor& file) {
  struct stat status{};
  check_system_call(::fstat(file.get(), &status), "fstat");
  return status.st_nlink == 0;
}

}  // namespace

/// One run's files. Every step is retried with the next tick, including the creation of a file.
class FrameLogWriter::RunFiles {
 public:
  RunFiles(std::filesystem::path data_directory, std::uint64_t budget_bytes)
      : data_directory_(std::move(data_directory)),
        budget_bytes_(budget_bytes),
        part_bytes_(std::min(budget_bytes / kMinPartCount, kMaxPartBytes)) {}

  /// Returns false if the block was dropped. The next tick repeats the epoch of an assertion.
  bool append_block(RecordedTick recorded) {
    if (!recorded.assertion) recorded.dropped_count += std::exchange(dropped_count_, 0);
    try {
      write_block(recorded);
      if (std::exchange(has_failed_, false))
        spdlog::info("frame log: resumed after {} ticks", recorded.dropped_count + dropped_count_);
    } catch (const std::system_error& error) {
      if (!std::exchange(has_failed_, true))
        spdlog::error("frame log: dropping ticks: {}", error.what());
      if (!recorded.assertion) dropped_count_ = recorded.dropped_count + 1;
      context_ = {};
    }
    return !has_failed_;
  }

  void sync_file() const {
    if (file_.is_open() && ::fsync(file_.get()) != 0) {
      spdlog::error("frame log: fsync: {}", describe_errno());
    }
  }

 private:
  [[nodiscard]] FrameLogId get_next_id() const {
    if (file_.is_open()) return {id_.run_number, id_.part_number + 1};
    const auto paths = list_frame_logs(data_directory_);
    const auto last = paths.empty() ? read_last_rotated_part(data_directory_)
                                    : parse_frame_log_path(paths.back());
    return {last.value_or(FrameLogId()).run_number + 1, 0};
  }

  void create_file() {
    std::filesystem::create_directories(data_directory_ / kFramesDirectoryName);
    const FrameLogId id = get_next_id();
    // Otherwise a power loss could leave a gap in the middle of a run.
    sync_file();
    // A part exceeds `part_bytes_` by less than one tick.
    rotate_frame_logs(data_directory_, budget_bytes_ - (2 * part_bytes_));
    file_ = open_file(get_frame_log_path(data_directory_, id), O_WRONLY | O_CREAT | O_EXCL);
    id_ = id;
    file_bytes_ = 0;
    context_ = {};
  }

  void write_block(const RecordedTick& recorded) {
    // A failed write may have left a part of its block.
    if (file_.is_open() && has_failed_) {
      check_system_call(::ftruncate(file_.get(), static_cast<off_t>(file_bytes_)), "ftruncate");
    }
    // An operator may delete the frame logs to free space.
    if (!file_.is_open() || file_bytes_ >= part_bytes_ || is_deleted(file_)) create_file();
    std::string bytes = file_bytes_ == 0 ? make_frame_log_header() : "";
    encode_tick(recorded, context_, bytes);
    write_at(file_, file_bytes_, bytes);
    file_bytes_ += bytes.size();
  }

  std::filesystem::path data_directory_;
  std::uint64_t budget_bytes_;
  std::uint64_t part_bytes_;
  FrameLogId id_;
  FileDescriptor file_;
  std::uint64_t file_bytes_ = 0;
  FrameLogContext context_;
  std::int64_t dropped_count_ = 0;
  bool has_failed_ = false;
};

FrameLogWriter::FrameLogWriter(const std::filesystem::path& data_directory,
                               std::uint64_t budget_bytes)
    : files_(std::make_unique<RunFiles>(data_directory, budget_bytes)),
      ring_(kMaxQueuedTickCount),
      thread_([this] { write_until_stopped(); }) {}

FrameLogWriter::~FrameLogWriter() {
  stopping_ = true;
  notifier_.notify();
  thread_.join();
}

void FrameLogWriter::record_tick(ClosedTick tick) {
  if (is_full()) {
    ++overflow_count_;
    return;
  }
  push_block({std::move(tick), overflow_count_.exchange(0)});
}

void FrameLogWriter::record_assertion(const EpochAssertion& assertion) {
  if (is_full() || std::exchange(asserted_epoch_, assertion.epoch) == assertion.epoch) return;
  push_block({.assertion = assertion});
  const auto deadline = read_monotonic_clock() + kAssertionWriteTimeout;
  while (!is_idle() && read_monotonic_clock() < deadline) std::this_thread::sleep_for(20us);
}

void FrameLogWriter::push_block(RecordedTick recorded) {
  ring_[pushed_count_ % kMaxQueuedTickCount] = std::move(recorded);
  ++pushed_count_;
  notifier_.notify();
}

void FrameLogWriter::wait_until_idle() const {
  while (!is_idle()) std::this_thread::yield();
}

void FrameLogWriter::write_until_stopped() {
  ::pthread_setname_np(::pthread_self(), "frame-log");
  set_thread_priority(Priority::kLogWriter);
  for (bool last_pass = false; !last_pass;) {
    wait_until_readable(notifier_.get_descriptor(), 1h);
    notifier_.consume_notifications();
    last_pass = stopping_;
    bool has_assertion = false;
    for (; !is_idle(); ++popped_count_) {
      RecordedTick& recorded = ring_[popped_count_ % kMaxQueuedTickCount];
      has_assertion = has_assertion || recorded.assertion;
      write_failed_ = !files_->append_block(std::move(recorded));
    }
    // Without the assertion, the merged logs would show an excluded sink after a power loss.
    if (has_assertion) files_->sync_file();
  }
  files_->sync_file();
}

}  // namespace cuelock
