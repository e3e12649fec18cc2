#include "runtime/file_disk.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/invariant.h"
#include "runtime/scheduling.h"

namespace cuelock {
namespace {

/// The writer extends the file after this long without a write, so that a burst is not delayed...
constexpr Duration kIdleDelay = 20ms;
/// ...but below this reserve it uses any gap between two writes.
constexpr std::uint64_t kMinReserveBytes = 2U << 20U;

}  // namespace

FileDisk::FileDisk(const std::filesystem::path& data_directory,
                   const std::filesystem::path& marker_path, std::function<void()> on_write_done,
                   std::uint64_t segment_bytes)
    : directory_(data_directory),
      segment_bytes_(segment_bytes),
      on_write_done_(std::move(on_write_done)),
      marker_(marker_path),
      spill_file_(data_directory),
      writer_([this] { run_writer(); }) {
  compactor_.post_task([] { set_thread_priority(Priority::kNormal); });
}

FileDisk::~FileDisk() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  writer_.join();
}

Result<std::optional<Segment>> FileDisk::read_with_timeout(SegmentNumber minimum) const {
  if (!read_timeout_) return directory_.read_next_segment(minimum);
  // The thread may never end, so it refers to no member.
  std::packaged_task task(
      [directory = directory_, minimum] { return directory.read_next_segment(minimum); });
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  if (result.wait_for(*read_timeout_) == std::future_status::ready) return result.get();
  overdue_read_ = std::move(result);
  return make_error("cannot read {} within {} ms", directory_.get_path(minimum).string(),
                    *read_timeout_ / 1ms);
}

bool FileDisk::has_overdue_read_ended() const {
  return overdue_read_.wait_for(0s) == std::future_status::ready;
}

void FileDisk::replace_unread_log() {
  CUELOCK_INVARIANT(has_read_timed_out());
  overdue_read_ = {};
  has_read_failed_ = false;
  replaces_log_ = true;
}

Result<std::optional<Segment>> FileDisk::read_next_segment(SegmentNumber minimum) const {
  auto segment = read_with_timeout(minimum);
  if (segment) return segment;
  failure_message_ = segment.error().message;
  has_read_failed_ = true;
  state_ = WriteState::kFailed;
  spdlog::error("{}; this process leaves the cue log unchanged{}", failure_message_,
                has_read_timed_out() ? " until it has fetched every entry" : "");
  return segment;
}

void FileDisk::start_write(LogWrite write) {
  if (has_read_failed_) return;
  CUELOCK_INVARIANT(state_ != WriteState::kInProgress);
  CUELOCK_INVARIANT(write.address.offset % kDiskBlockBytes == 0 &&
                    write.blocks.size() % kDiskBlockBytes == 0);
  state_ = WriteState::kInProgress;
  {
    const std::scoped_lock lock(mutex_);
    pending_write_ = std::move(write);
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
    auto* const file_to_extend = find_file_to_extend();
    std::unique_lock lock(mutex_);
    if (file_to_extend == nullptr) {
      changed_.wait(lock, has_work);
    } else if (segments_->get_reserve_bytes() >= kMinReserveBytes) {
      changed_.wait_for(lock, kIdleDelay, has_work);
    }
    if (stopping_ && !pending_write_) return;
    const std::optional<LogWrite> write = std::exchange(pending_write_, std::nullopt);
    lock.unlock();
    if (write) {
      perform_write(*write);
    } else if (file_to_extend != nullptr) {
      extend_reserve(*file_to_extend);
    }
  }
}

void FileDisk::perform_write(const LogWrite& write) {
  const auto number = write.address.segment;
  const bool is_new_segment = !segments_ || segments_->current_number != number;
  try {
    if (replaces_log_) directory_.orphan_segments_from(0);
    replaces_log_ = false;
    if (is_new_segment) select_segment(number);
    segments_->current.write_blocks(write.address.offset, write.blocks);
    if (write.orphans_later_segments) directory_.orphan_segments_from(number + 1);
    may_extend_ = true;
    state_ = WriteState::kSynced;
  } catch (const std::system_error& error) {
    // Repeating only the sync could report success for data that the kernel has dropped.
    failure_message_ = fmt::format("cannot write {}: {}", directory_.get_path(number).string(),
                                   error.code().message());
    may_extend_ = false;
    state_ = WriteState::kFailed;
  }
  const bool may_compact = is_new_segment && state_ != WriteState::kFailed;
  on_write_done_();
  if (may_compact) compactor_.post_task([this, number] { compact_segments_before(number); });
}

void FileDisk::select_segment(SegmentNumber number) {
  CUELOCK_INVARIANT(!segments_ || number == segments_->current_number + 1);
  // The previous process may have ended between writing a sealing record and syncing it.
  if (!segments_ && number > 0) directory_.sync_segment(number - 1);
  auto current =
      segments_ ? std::move(segments_->next) : PreallocatedFile(directory_.get_path(number));
  segments_ = std::make_unique<OpenSegments>(
      OpenSegments{number, std::move(current), PreallocatedFile(directory_.get_path(number + 1))});
}

PreallocatedFile* FileDisk::find_file_to_extend() {
  if (!may_extend_ || segments_->get_reserve_bytes() >= kTargetReserveBytes) return nullptr;
  // Each file extends one step beyond `segment_bytes_`, where a sealing record may end.
  for (auto* file : {&segments_->current, &segments_->next}) {
    if (file->get_file_bytes() <= segment_bytes_) return file;
  }
  return nullptr;
}

void FileDisk::extend_reserve(PreallocatedFile& file) {
  try {
    const auto other_bytes = segments_->get_reserve_bytes() - file.get_reserve_bytes();
    file.extend_reserve(kTargetReserveBytes - other_bytes);
  } catch (const std::system_error&) {
    // Only zeros are lost. If the cause persists, a real write reports it.
    may_extend_ = false;
  }
}

void FileDisk::compact_segments_before(SegmentNumber end) {
  for (; next_segment_to_compact_ < end; ++next_segment_to_compact_) {
    try {
      if (next_segment_to_compact_ == 0) directory_.remove_temporary_files();
      directory_.compact_segment_file(next_segment_to_compact_);
    } catch (const std::exception& error) {
      // The segment stays valid, and the next process retries.
      spdlog::warn("cannot compact log segment {}: {}", next_segment_to_compact_, error.what());
    }
  }
}

}  // namespace cuelock
