#pragma once

#include <optional>

#include "model/disk.h"
#include "model/node.h"
#include "storage/log_format.h"

namespace cuelock {

/// A disk that takes longer for one write counts as failed. No cue is deferred for that long.
inline constexpr Duration kMaxHealthySyncDuration = 1s;

/// A log and hard state, and the background writes that make them durable. One write is
/// in progress at a time, and the next one takes every change made meanwhile.
class WriteAheadLog {
 public:
  /// What a completed write has made durable.
  struct Checkpoint {
    HardState hard_state;
    /// The disk and the log in memory agree up to here.
    LogIndex last_index;
    LogFileTail tail;
  };

  /// The last record that anything depends on, and the process that may have written one more.
  struct MarkedTail {
    LogFileTail tail;
    Incarnation writer;
  };

  /// Loads the log. Discards a record that `marked.writer` wrote after `marked.tail`. After a read
  /// error the log is empty and the disk has failed. Throws on an unsupported format version.
  WriteAheadLog(NodeContext& context, Disk& disk, std::optional<MarkedTail> marked);

  [[nodiscard]] const Log& get_log() const { return log_; }
  [[nodiscard]] HardState& get_hard_state() { return hard_state_; }
  [[nodiscard]] const HardState& get_hard_state() const { return hard_state_; }
  [[nodiscard]] const Checkpoint& get_durable() const {
    return before_first_sync_ ? *before_first_sync_ : durable_;
  }
  /// The writer in the next record. A record that replaces a discarded one takes over its writer,
  /// so that one marker covers whichever of the two is on the disk after an interrupted write.
  [[nodiscard]] Incarnation get_writer() const {
    return discarded_writer_.value_or(context_.incarnation);
  }
  [[nodiscard]] bool is_hard_state_durable() const;
  /// The duration of the last write, or the age of the current one if that is longer.
  [[nodiscard]] Duration get_sync_duration() const;
  /// True from a failed or overdue write until one succeeds in time.
  [[nodiscard]] bool is_failing() const;

  /// Appends `operation` in the current term and returns its index.
  LogIndex append_operation(const Operation& operation);
  /// See Log::merge_slice. Returns the first replaced index, if any.
  std::optional<LogIndex> merge_slice(const LogSlice& slice);

  /// Returns whether a write has completed since the last call.
  bool finish_write();
  [[nodiscard]] bool is_writing() const { return in_progress_.has_value(); }
  /// True if something has changed and the disk is idle.
  [[nodiscard]] bool is_write_due() const;
  /// Starts a write if one is due.
  void start_write();
  /// Repeats a failed write, at most once a second.
  void retry_failed_write();

  /// StoredSnapshot::state_bytes, once, if the snapshot had a prefix of this log. The state may
  /// depend on later entries that the log lacks.
  [[nodiscard]] std::optional<std::string> take_snapshot_state() {
    return std::exchange(snapshot_state_, std::nullopt);
  }
  /// Returns true once for each snapshot that is due. The node's state has reached `index`.
  [[nodiscard]] bool check_snapshot_due(LogIndex index);
  /// Requires that `check_snapshot_due` has just returned true.
  void start_snapshot_write(PageStore::SnapshotEncoder encode_node_state);

 private:
  /// The part of the log that the stored snapshot supplies, which may be empty.
  [[nodiscard]] Result<StoredLog> load_log_prefix();
  void write_record();

  NodeContext& context_;
  Disk& disk_;
  Log log_;
  HardState hard_state_;
  Checkpoint durable_;
  /// An unmarked record may be only in a cache or, if discarded, still on the disk. Nothing counts
  /// as durable until a write has settled that.
  std::optional<Checkpoint> before_first_sync_;
  std::optional<Incarnation> discarded_writer_;
  std::optional<Checkpoint> in_progress_;
  LocalTime write_start_;
  Duration last_sync_duration_{};
  bool is_retrying_ = false;
  /// Set for a damaged log. The first write erases the unusable records of its segment up to this
  /// offset, and sets the later segments aside.
  std::optional<std::uint64_t> damage_end_offset_;

  /// Of the durable tail's segment, and of that after the write in progress.
  SegmentStart segment_start_;
  SegmentStart next_segment_start_;
  std::optional<std::string> snapshot_state_;
  LogIndex snapshot_index_;
  LocalTime next_snapshot_check_ = kDistantPast;
};

}  // namespace cuelock
