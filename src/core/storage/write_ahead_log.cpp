#include "storage/write_ahead_log.h"
#include "storage/log_snapshot.h"

#include <stdexcept>

#include "wire/operation_codec.h"

namespace cuelock {
namespace {

/// More entries than are ever between their arrival and the snapshot, so that the cue path reads
/// none from the disk.
constexpr std::size_t kResidentIntervalCount = 128;
constexpr Duration kWriteRetryInterval = 1s;
/// A stored snapshot follows 8,192 entries and about a second after the previous one.
constexpr std::int64_t kIntervalsPerStoredSnapshot = 128;
constexpr Duration kSnapshotCheckDelayPerEntry = 15ms;
/// Keeps the voters from syncing their snapshots together, which could delay a commit.
constexpr Duration kSnapshotCheckDelayPerVoter = 1ms;

StoredLog make_spilling_log(const Rig& rig, Disk& disk) {
  return {.log = {disk.get_page_store(), kResidentIntervalCount * rig.snapshot_interval}};
}

StoredLog load_spilling_log(const Rig& rig, Disk& disk, const Result<StoredLog>& prefix,
                            std::optional<LogFileTail> stop_at = {}) {
  const bool uses_prefix =
      prefix && (!stop_at || stop_at->packed_address >= prefix->tail.packed_address);
  auto stored = uses_prefix ? *prefix : make_spilling_log(rig, disk);
  const auto result =
      prefix ? replay_log_records(disk, stored, stop_at) : tl::unexpected(prefix.error());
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
  const auto prefix = load_log_prefix();
  auto stored = load_spilling_log(context.rig, disk, prefix);
  const bool ends_at_marker = marked && stored.tail == marked->tail;
  if (marked && !ends_at_marker && stored.writer == marked->writer) {
    stored = load_spilling_log(context.rig, disk, prefix, marked->tail);
    if (stored.tail == marked->tail) discarded_writer_ = marked->writer;
  }
  log_ = std::move(stored.log);
  hard_state_ = stored.hard_state;
  durable_ = {hard_state_, log_.get_last_index(), stored.tail};
  segment_start_ = next_segment_start_ = stored.segment_start;
  if (!ends_at_marker) before_first_sync_ = {.tail = stored.tail};
  if (stored.damaged) {
    context_.record_event("log_file_damaged");
    hard_state_.complete = false;
    damage_end_offset_ = stored.damage_end_offset;
  }
  if (stored.compacted_segment_count > 0) context_.record_event("compacted_segment_loaded");
}

Result<StoredLog> WriteAheadLog::load_log_prefix() {
  auto stored = make_spilling_log(context_.rig, disk_);
  auto snapshot = disk_.get_page_store().load_snapshot();
  if (!snapshot) return stored;
  const auto is_restored = restore_log_prefix(context_, snapshot->log_bytes, disk_, stored);
  if (!is_restored) return tl::unexpected(is_restored.error());
  if (*is_restored) {
    snapshot_state_ = std::move(snapshot->state_bytes);
  } else {
    context_.record_event("stored_snapshot_ignored");
    disk_.get_page_store().discard_snapshot();
  }
  return stored;
}

bool WriteAheadLog::check_snapshot_due(LogIndex index) {
  // The timer requests no poll: a node that nothing wakes has no new entries.
  if (context_.now < next_snapshot_check_) return false;
  const auto interval = context_.rig.snapshot_interval;
  const auto rank = static_cast<std::int64_t>(context_.id.value % kMaxVoterCount);
  next_snapshot_check_ =
      context_.now +
      (interval * (kSnapshotCheckDelayPerEntry + (rank * kSnapshotCheckDelayPerVoter)));
  snapshot_index_ = std::min(snapshot_index_, index);
  if (index - snapshot_index_ < kIntervalsPerStoredSnapshot * interval || before_first_sync_ ||
      !log_.contains(segment_start_.last_position) || disk_.get_page_store().is_writing_snapshot())
    return false;
  snapshot_index_ = index;
  return true;
}

void WriteAheadLog::start_snapshot_write(PageStore::SnapshotEncoder encode_node_state) {
  disk_.get_page_store().start_snapshot_write(
      make_snapshot_encoder(context_, log_, segment_start_, std::move(encode_node_state)));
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
  if (durable_.tail == next_segment_start_.tail) segment_start_ = next_segment_start_;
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
  if (tail.get_address().offset == 0)
    next_segment_start_ = {tail, hard_state_, get_writer(), log_.get_last_position()};
  write_start_ = context_.now;
  disk_.start_write(std::move(write));
}

}  // namespace cuelock
