#include "storage/write_ahead_log.h"

#include <stdexcept>

#include "wire/operation_codec.h"

namespace cuelock {
namespace {

/// More entries than are ever between their arrival and the snapshot, so that the cue path reads
/// none from the disk.
constexpr std::size_t kResidentIntervalCount = 128;
constexpr Duration kWriteRetryInterval = 1s;

StoredLog load_spilling_log(const Rig& rig, Disk& disk, std::optional<LogFileTail> stop_at = {}) {
  StoredLog stored{.log = {disk.get_page_store(), kResidentIntervalCount * rig.snapshot_interval}};
  const auto result = replay_log_records(disk, stored, stop_at);
  if (result) return stored;
  if (disk.get_write_state() != Disk::WriteState::kFailed)
    throw std::runtime_error(result.error().message);
  // The readable prefix must not pass for the whole log.
  stored.log.truncate_after(LogIndex());
  return {.log = std::move(stored.log)};
}

}  // namespace

WriteAheadLog::WriteAheadLog(NodeContext& context, Disk& disk, std::optional<MarkedTail> marked)
    : context_(context), disk_(disk) {
  auto stored = load_spilling_log(context.rig, disk);
  const bool ends_at_marker = marked && stored.tail == marked->tail;
  if (marked && !ends_at_marker && stored.writer == marked->writer) {
    stored = load_spilling_log(context.rig, disk, marked->tail);
    if (stored.tail == marked->tail) discarded_writer_ = marked->writer;
  }
  log_ = std::move(stored.log);
  hard_state_ = stored.hard_state;
  durable_ = {hard_state_, log_.get_last_index(), stored.tail};
  if (!ends_at_marker) before_first_sync_ = {.tail = stored.tail};
  if (stored.damaged) {
    context_.record_event("log_file_damaged");
    hard_state_.complete = false;
    damage_end_offset_ = stored.damage_end_offset;
  }
  if (stored.compacted_segment_count > 0) context_.record_event("compacted_segment_loaded");
}

bool WriteAheadLog::is_hard_state_durable() const {
  return !before_first_sync_ && durable_.hard_state == hard_state_ &&
         (!in_progress_ || in_progress_->hard_state == hard_state_);
}

Duration WriteAheadLog::get_sync_duration() const {
  return std::max(last_sync_duration_, in_progress_ ? context_.now - write_start_ : Duration());
}

bool WriteAheadLog::is_failing() const {
  return is_retrying_ || disk_.get_write_state() == Disk::WriteState::kFailed ||
         get_sync_duration() > kMaxHealthySyncDuration;
}

LogIndex WriteAheadLog::append_operation(const Operation& operation) {
  log_.append_entry(encode_entry(hard_state_.term, operation));
  return log_.get_last_index();
}

std::optional<LogIndex> WriteAheadLog::merge_slice(const LogSlice& slice) {
  const auto conflict = log_.find_conflict(slice);
  if (conflict) {
    context_.record_event("log_suffix_replaced");
    durable_.last_index = std::min(durable_.last_index, *conflict - 1);
    if (in_progress_) in_progress_->last_index = std::min(in_progress_->last_index, *conflict - 1);
  }
  log_.merge_slice(slice);
  return conflict;
}

bool WriteAheadLog::finish_write() {
  if (!in_progress_ || disk_.get_write_state() != Disk::WriteState::kSynced) return false;
  durable_ = *in_progress_;
  in_progress_.reset();
  before_first_sync_.reset();
  discarded_writer_.reset();
  damage_end_offset_.reset();
  is_retrying_ = false;
  last_sync_duration_ = context_.now - write_start_;
  return true;
}

bool WriteAheadLog::is_write_due() const {
  return !in_progress_ && (before_first_sync_ || durable_.last_index != log_.get_last_index() ||
                           durable_.hard_state != hard_state_);
}

void WriteAheadLog::start_write() {
  if (is_write_due()) write_record();
}

void WriteAheadLog::retry_failed_write() {
  if (disk_.get_write_state() != Disk::WriteState::kFailed ||
      context_.now - write_start_ < kWriteRetryInterval)
    return;
  context_.record_event("cue_log_write_retried");
  is_retrying_ = true;
  write_record();
}

void WriteAheadLog::write_record() {
  const auto last_index = log_.get_last_index();
  auto tail = durable_.tail;
  LogWrite write{.address = tail.get_address()};
  LogRecord record{hard_state_, log_.copy_slice(durable_.last_index, last_index), get_writer()};
  if (hard_state_.registers == durable_.hard_state.registers) record.hard_state.registers = {};
  write.blocks = encode_log_blocks(record, tail, disk_.get_segment_bytes());
  if (damage_end_offset_) {
    const auto offset = write.address.offset;
    write.blocks.resize(std::max(offset + write.blocks.size(), *damage_end_offset_) - offset);
    write.orphans_later_segments = true;
  }
  in_progress_ = {hard_state_, last_index, tail};
  write_start_ = context_.now;
  disk_.start_write(std::move(write));
}

}  // namespace cuelock
