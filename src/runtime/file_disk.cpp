#include "runtime/file_disk.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/invariant.h"
#include "system/files.h"

namespace cuelock {
namespace {

/// The writer extends the file after this long without a write, so that a burst is not delayed...
constexpr Duration kIdleDelay = 20ms;
/// ...but below this reserve it uses any gap between two writes.
constexpr std::uint64_t kMinReserveBytes = 2U << 20U;

}  // namespace

FileDisk::FileDisk(const std::filesystem::path& log_path, const std::filesystem::path& marker_path,
                   std::function<void()> on_write_done)
    : log_path_(log_path),
      on_write_done_(std::move(on_write_done)),
      marker_(marker_path),
      file_(log_path),
      writer_([this] { run_writer(); }) {}

FileDisk::~FileDisk() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  writer_.join();
}

std::string FileDisk::read_log() {
  auto bytes = read_file(log_path_);
  if (bytes) return std::move(*bytes);
  spdlog::info("starting with an empty log: {}", bytes.error().message);
  return {};
}

void FileDisk::start_write(std::uint64_t offset, std::string blocks) {
  CUELOCK_INVARIANT(state_ == WriteState::kSynced);
  CUELOCK_INVARIANT(offset % kDiskBlockBytes == 0 && blocks.size() % kDiskBlockBytes == 0);
  state_ = WriteState::kInProgress;
  {
    const std::scoped_lock lock(mutex_);
    pending_write_ = Write{offset, std::move(blocks)};
  }
  changed_.notify_one();
}

const std::string& FileDisk::get_failure_message() const {
  CUELOCK_INVARIANT(state_ == WriteState::kFailed);
  return failure_message_;
}

void FileDisk::run_writer() {
  ::pthread_setname_np(::pthread_self(), "log-writer");
  const auto has_work = [this] { return pending_write_ || stopping_; };
  while (true) {
    std::unique_lock lock(mutex_);
    if (!may_extend_ || file_.get_reserve_bytes() >= kTargetReserveBytes) {
      changed_.wait(lock, has_work);
    } else if (file_.get_reserve_bytes() >= kMinReserveBytes) {
      changed_.wait_for(lock, kIdleDelay, has_work);
    }
    if (stopping_ && !pending_write_) return;
    const std::optional<Write> write = std::exchange(pending_write_, std::nullopt);
    lock.unlock();
    if (write) {
      perform_write(*write);
    } else {
      extend_reserve();
    }
  }
}

void FileDisk::perform_write(const Write& write) {
  try {
    file_.write_blocks(write.offset, write.blocks);
    may_extend_ = true;
    state_ = WriteState::kSynced;
  } catch (const std::system_error& error) {
    // Never retried: after a failed sync the kernel may report success for data that it dropped.
    failure_message_ =
        fmt::format("cannot write {}: {}", log_path_.string(), error.code().message());
    may_extend_ = false;
    state_ = WriteState::kFailed;
  }
  on_write_done_();
}

void FileDisk::extend_reserve() {
  try {
    file_.extend_reserve(kTargetReserveBytes);
  } catch (const std::system_error&) {
    // Only zeros are lost. If the cause persists, a real write reports it.
    may_extend_ = false;
  }
}

}  // namespace cuelock
