#include "runtime/frame_log_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <regex>
#include <thread>

#include "runtime/scheduling.h"
#include "storage/frame_log_format.h"
#include "system/files.h"
#include "system/notifier.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr std::string_view kFramesDirectoryName = "frames";

/// One run's file. Every step is retried with the next tick, including the creation of the file.
class FrameLogFile {
 public:
  explicit FrameLogFile(std::filesystem::path data_directory)
      : data_directory_(std::move(data_directory)) {}

  /// Returns false if the tick was dropped.
  bool append_tick(RecordedTick recorded) {
    recorded.dropped_count += dropped_count_;
    try {
      write_block(recorded);
      if (dropped_count_ > 0) spdlog::info("frame log: resumed after {} ticks", dropped_count_);
      dropped_count_ = 0;
    } catch (const std::system_error& error) {
      if (dropped_count_ == 0) spdlog::error("frame log: dropping ticks: {}", error.what());
      dropped_count_ = recorded.dropped_count + 1;
      context_ = {};
    }
    return dropped_count_ == 0;
  }

  void sync_file() const {
    if (file_.is_open() && ::fsync(file_.get()) != 0) {
      spdlog::error("frame log: fsync: {}", describe_errno());
    }
  }

 private:
  void create_file() {
    const auto directory = data_directory_ / kFramesDirectoryName;
    std::filesystem::create_directories(directory);
    const auto paths = list_frame_logs(data_directory_);
    const auto run_number = paths.empty() ? 1 : std::stol(paths.back().stem()) + 1;
    file_ =
        open_file(directory / fmt::format("{:08}.frames", run_number), O_WRONLY | O_CREAT | O_EXCL);
  }

  void write_block(const RecordedTick& recorded) {
    if (!file_.is_open()) create_file();
    // A failed write may have left a part of its block.
    if (dropped_count_ > 0) {
      check_system_call(::ftruncate(file_.get(), static_cast<off_t>(file_bytes_)), "ftruncate");
    }
    std::string bytes = file_bytes_ == 0 ? make_frame_log_header() : "";
    encode_tick(recorded, context_, bytes);
    write_at(file_, file_bytes_, bytes);
    file_bytes_ += bytes.size();
  }

  std::filesystem::path data_directory_;
  FileDescriptor file_;
  std::uint64_t file_bytes_ = 0;
  FrameLogContext context_;
  std::int64_t dropped_count_ = 0;
};

}  // namespace

/// A single-producer, single-consumer ring. With a mutex, a preempted writer thread could block
/// the real-time tick thread.
class FrameLogWriter::Worker {
 public:
  explicit Worker(const std::filesystem::path& data_directory) : file_(data_directory) {}

  ~Worker() {
    stopping_ = true;
    notifier_.notify();
    thread_.join();
  }

  void push_tick(ClosedTick tick) {
    if (pushed_count_ - popped_count_ == kMaxQueuedTickCount) {
      ++overflow_count_;
      return;
    }
    ring_[pushed_count_ % kMaxQueuedTickCount] = {std::move(tick), overflow_count_.exchange(0)};
    ++pushed_count_;
    notifier_.notify();
  }

  [[nodiscard]] bool is_failing() const { return write_failed_ || overflow_count_ > 0; }
  [[nodiscard]] bool is_idle() const { return popped_count_ == pushed_count_; }

 private:
  void write_until_stopped() {
    ::pthread_setname_np(::pthread_self(), "frame-log");
    set_thread_priority(Priority::kLogWriter);
    for (bool last_pass = false; !last_pass;) {
      wait_until_readable(notifier_.get_descriptor(), 1h);
      notifier_.consume_notifications();
      last_pass = stopping_;
      for (; !is_idle(); ++popped_count_) {
        write_failed_ = !file_.append_tick(std::move(ring_[popped_count_ % kMaxQueuedTickCount]));
      }
    }
    file_.sync_file();
  }

  FrameLogFile file_;
  std::vector<RecordedTick> ring_{kMaxQueuedTickCount};
  std::atomic<std::size_t> pushed_count_ = 0;
  std::atomic<std::size_t> popped_count_ = 0;
  std::atomic<std::int64_t> overflow_count_ = 0;
  std::atomic<bool> write_failed_ = false;
  std::atomic<bool> stopping_ = false;
  Notifier notifier_;
  std::thread thread_{[this] { write_until_stopped(); }};
};

std::vector<std::filesystem::path> list_frame_logs(const std::filesystem::path& data_directory) {
  const auto directory = data_directory / kFramesDirectoryName;
  if (!std::filesystem::exists(directory)) return {};
  const std::regex file_name_pattern(R"(\d{8}\.frames)");
  std::vector<std::filesystem::path> paths;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (std::regex_match(path.filename().string(), file_name_pattern)) paths.push_back(path);
  }
  std::ranges::sort(paths);
  return paths;
}

FrameLogWriter::FrameLogWriter(const std::filesystem::path& data_directory)
    : worker_(std::make_unique<Worker>(data_directory)) {}

FrameLogWriter::~FrameLogWriter() = default;

void FrameLogWriter::record_tick(ClosedTick tick) {
  worker_->push_tick(std::move(tick));
}

bool FrameLogWriter::is_failing() const {
  return worker_->is_failing();
}

void FrameLogWriter::wait_until_idle() const {
  while (!worker_->is_idle()) std::this_thread::yield();
}

}  // namespace cuelock
